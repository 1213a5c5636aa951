#!/usr/bin/perl -T
# node.pl NAME: the storage plugin on one node, with taint checks as in Proxmox's daemons.
#
# Each line of input is a list in JSON: a method, and its arguments. The answer is its list of
# results, or an error. Proxmox is not packaged for Debian, so the little that the plugin needs of
# it is written afresh here.
use v5.36;

use IO::Socket::UNIX;
use IPC::Open3;
use JSON;

my ($node) = $ARGV[0] =~ /(.*)/;

## no critic (ProhibitMultiplePackages)
package PVE::Storage {
    sub APIVER () { return 17 }
}

package PVE::Storage::Plugin {
    sub find_free_diskname ($class, $storeid, $scfg, $vmid, @) {
        my $images = $class->list_images($storeid, $scfg, $vmid);
        my %taken = map { ($_->{volid} =~ s/.*-disk-//r) => 1 } $images->@*;
        my ($free) = grep { !$taken{$_} } 0 .. $images->@*;
        return "vm-$vmid-disk-$free";
    }
}

package PVE::INotify {
    sub nodename () { return $node }
}

package PVE::Tools {
    sub file_read_firstline ($path) {
        open my $file, '<', $path or return;
        my $line = <$file>;
        close $file;
        return $line =~ s/\n//r;
    }

    sub file_set_contents ($path, $text, @) {
        open my $file, '>', $path or die "$path: $!\n";
        print {$file} $text;
        return close $file;
    }

    sub run_command ($command, %options) {
        my $pid = IPC::Open3::open3(my $input, my $output, undef, $command->@*);
        $options{outfunc}->(s/\n//r) while <$output>;
        waitpid $pid, 0;
        return $? >> 8;
    }
}

package PVE::QemuServer::Monitor {
    sub mon_cmd ($vmid, $name, %arguments) {
        my $qemu = IO::Socket::UNIX->new("/run/millpond-pve/$vmid.qmp") or die "no VM $vmid\n";
        my $command = { execute => $name, arguments => \%arguments, id => 1 };
        print {$qemu} JSON::encode_json($_) for { execute => 'qmp_capabilities' }, $command;
        while (my $line = <$qemu>) {
            my $answer = JSON::decode_json($line);
            return $answer->{return} // die "$answer->{error}{desc}\n" if $answer->{id};
        }
        die "VM $vmid has stopped\n";
    }
}

package PVE::QemuServer::Helpers {
    sub vm_pidfile_name ($vmid) {
        return "/run/millpond-pve/$vmid.pid";
    }

    sub vm_running_locally ($vmid) {
        my ($pid) = (PVE::Tools::file_read_firstline(vm_pidfile_name($vmid)) // q{}) =~ /(\d+)/;
        return $pid && -e "/proc/$pid/exe";
    }
}

package PVE::QemuServer::BlockJob {
    sub qemu_drive_mirror (@arguments) {
        return PVE::Storage::Custom::MillpondPlugin->path(@arguments);
    }
}

my @modules =
    map {"PVE/$_.pm"} qw(Storage/Plugin INotify Tools QemuServer/Helpers QemuServer/Monitor);
local @INC{@modules} = (__FILE__) x @modules;
require PVE::Storage::Custom::MillpondPlugin;

local ($ENV{PATH}) = $ENV{PATH} =~ /(.*)/;
STDOUT->autoflush(1);
while (my $line = STDIN->getline()) {
    my ($method, @arguments) = decode_json(($line =~ /(.*)/)[0])->@*;
    my $step = PVE::QemuServer::BlockJob->can($method)
        // sub (@given) { PVE::Storage::Custom::MillpondPlugin->$method(@given) };
    my $result = eval { [$step->(@arguments)] };
    say encode_json($result ? { result => $result } : { error => $@ });
}
