# A volume as a block device of this node, from `millpond disk map`. Proxmox asks for a path before
# it activates a volume, so the device is reached by a link, beside which its URI is noted.
package Millpond::Device;

use v5.36;

use Fcntl qw(LOCK_EX);
use File::Basename qw(dirname);
use File::Path qw(make_path);
use Millpond::Watcher;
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

# Calls $attach for a URI, unless the last one still serves. For a migration's destination, give its
# `vmid`: the device then goes if that VM never runs. Until it does, one that `holds_writes` keeps
# those of its loading in memory, since the first would take the disk from the source.
sub map_with ($self, $attach, %incoming) {
    my $lock = $self->_lock();
    my $uri = $self->_noted_uri();
    my $device = $uri && eval { _disk_command('map', $uri) };
    if (!$device) {
        unlink $self->{link};
        $uri = $attach->();
        PVE::Tools::file_set_contents($self->_note(), $uri);
        my $watcher = $incoming{vmid} && $self->_watch($incoming{vmid}, $uri);
        my @hold;
        if ($watcher && $incoming{holds_writes}) {
            my $pid_file = Millpond::Watcher::pid_file_of($incoming{vmid});
            @hold = ('--hold-writes-for', $watcher, '--vm-pid-file', $pid_file);
        }
        $device = _disk_command('map', $uri, @hold);
    }
    my $new = "$self->{link}~$$";
    symlink $device, $new and rename $new, $self->{link} or die "cannot link $self->{link}: $!\n";
    return $self->{link};
}

# With $only, nothing but the mapping of that URI.
sub unmap ($self, $only = undef) {
    return if !-e $self->_note();
    my $lock = $self->_lock();
    my $uri = $self->_noted_uri() or return;
    return if $uri ne ($only // $uri);
    eval { _disk_command('unmap', $uri); 1 } or $@ =~ /is not mapped/ or die $@;
    unlink $self->{link}, $self->_note();
    return;
}

sub _watch ($self, $vmid, $uri) {
    my $is_mapped = sub () {
        my $lock = $self->_lock();
        return ($self->_noted_uri() // q{}) eq $uri;
    };
    return Millpond::Watcher::start($vmid, $is_mapped, sub () { $self->unmap($uri) });
}

# Held for as long as what this returns. The note and the mapping change together under it.
sub _lock ($self) {
    make_path(dirname($self->{link}), { mode => oct 700 });
    ## no critic (RequireBriefOpen)
    open my $file, '>>', "$self->{link}~lock" or die "cannot open $self->{link}~lock: $!\n";
    flock $file, LOCK_EX or die "cannot lock $self->{link}~lock: $!\n";
    return $file;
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
