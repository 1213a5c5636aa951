# A volume as a block device of this node, from `millpond disk map`. Proxmox asks for a path before
# it activates a volume, so the device is reached by a link, beside which its URI is noted.
package Millpond::Device;

use v5.36;

use File::Basename qw(dirname);
use File::Path qw(make_path);
use PVE::Tools;

sub new ($class, $storeid, $disk) {
    return bless { link => "/run/millpond-pve/$storeid/$disk" }, $class;
}

sub path ($self) {
    return $self->{link};
}

sub is_mapped ($self) {
    return -l $self->{link};
}

# Calls $attach for a URI, unless the last one still serves.
sub map_with ($self, $attach) {
    my $uri = $self->_noted_uri();
    my $device = $uri && eval { _disk_command('map', $uri) };
    if (!$device) {
        unlink $self->{link};
        $uri = $attach->();
        make_path(dirname($self->{link}), { mode => oct 700 });
        PVE::Tools::file_set_contents($self->_note(), $uri);
        $device = _disk_command('map', $uri);
    }
    my $new = "$self->{link}~$$";
    symlink $device, $new and rename $new, $self->{link} or die "cannot link $self->{link}: $!\n";
    return $self->{link};
}

sub unmap ($self) {
    my $uri = $self->_noted_uri() or return;
    eval { _disk_command('unmap', $uri); 1 } or $@ =~ /is not mapped/ or die $@;
    unlink $self->{link}, $self->_note();
    return;
}

sub _note ($self) {
    return "$self->{link}~uri";
}

sub _noted_uri ($self) {
    my ($uri) = (PVE::Tools::file_read_firstline($self->_note()) // q{}) =~ /\A(nbd\S+)\z/;
    return $uri;
}

# Returns the device that it has printed, if any.
sub _disk_command (@words) {
    my $said = q{};
    my $keep = sub ($line) { $said .= "$line\n" };
    my @command = ('millpond', 'disk', @words);
    my $status = PVE::Tools::run_command(\@command, outfunc => $keep, errfunc => $keep, noerr => 1);
    die $said || "millpond disk $words[0] has failed\n" if $status != 0;
    my ($device) = $said =~ m{^(/dev/\w+)$}m;
    return $device;
}

1;
