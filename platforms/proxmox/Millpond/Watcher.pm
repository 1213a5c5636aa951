# Follows a migration's destination for the sake of one of its devices. Proxmox tells a store
# neither that the VM has arrived, nor, if the link between the nodes has broken, that it never will.
package Millpond::Watcher;

use v5.36;

use POSIX ();
use Time::HiRes qw(sleep);

my $LOOK_EVERY_SECONDS = 0.1;

# Leaves a process behind, and returns its id. That ends once the VM runs, or $is_mapped is false.
# If instead both the VM and this process have gone, it first calls $unmap.
sub start ($vmid, $is_mapped, $unmap) {
    my $starter = $$;
    my $pid = fork // die "cannot start a process: $!\n";
    return $pid if $pid;
    my $is_done = eval {
        _leave_starter();
        while ($is_mapped->()) {
            my $is_starting = getppid == $starter;
            my $exists = PVE::QemuServer::Helpers::vm_running_locally($vmid);
            last if $exists && _has_arrived($vmid);
            if (!$exists && !$is_starting) {
                $unmap->();
                last;
            }
            sleep $LOOK_EVERY_SECONDS;
        }
        1;
    };
    return POSIX::_exit($is_done ? 0 : 1);
}

# Proxmox has had two names for that function.
sub pid_file_of ($vmid) {
    require PVE::QemuServer::Helpers;
    my ($find) = map { PVE::QemuServer::Helpers->can($_) // () } qw(vm_pidfile_name pidfile_name);
    return $find->($vmid);
}

sub _has_arrived ($vmid) {
    return eval { PVE::QemuServer::Monitor::mon_cmd($vmid, 'query-status')->{running} };
}

# It must keep none of Proxmox's locks, and none of the pipes whose ends that awaits.
sub _leave_starter () {
    require PVE::QemuServer::Helpers; # they cannot be loaded while the stores are
    require PVE::QemuServer::Monitor;
    POSIX::setsid();
    POSIX::sigaction($_, POSIX::SigAction->new('DEFAULT'))
        for POSIX::SIGTERM, POSIX::SIGINT, POSIX::SIGHUP, POSIX::SIGCHLD;
    opendir my $folder, '/proc/self/fd' or die "cannot list open files: $!\n";
    my @open = map { /\A(\d+)\z/ } readdir $folder;
    closedir $folder;
    my $nothing = POSIX::open('/dev/null', POSIX::O_RDWR);
    POSIX::dup2($nothing, $_) for @open;
    return;
}

1;
