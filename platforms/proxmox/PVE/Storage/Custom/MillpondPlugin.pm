# Proxmox VE's storage type `millpond`. A volume is the disk of its name, among one tenant's.
#
# QEMU and its tools open a volume over NBD, each with an attachment of its own. Only two kinds
# become block devices: a TPM's state, since swtpm knows no NBD, and a cloud-init drive, which
# Proxmox rewrites while QEMU has it open.
package PVE::Storage::Custom::MillpondPlugin;

use v5.36;

use parent 'PVE::Storage::Plugin';

use File::Path qw(make_path);
use JSON;
use List::Util qw(any first max min);
use Time::HiRes qw(sleep);

use Millpond::Client;
use Millpond::Device;
use PVE::INotify;
use PVE::Tools;

my $SECRETS = '/etc/pve/priv/storage';
my $BASE_SNAPSHOT = 'pve.base'; # no snapshot of Proxmox's has a dot in its name
my $BASE_LABEL = 'pve/base'; # it outlasts `disk flatten`, so a volume's id never changes
my $RECONNECT_SECONDS = 365 * 24 * 3600; # after that, the guest would get I/O errors
my $PATIENCE_SECONDS = 30; # Proxmox breaks a store's lock after 60
my $STATUS_SECONDS = 6;

# The disks that this process has activated, and its names for those of a VM that is migrating in.
my (%activated, %incoming);

# Registration

sub api (@) {
    return max(12, min(17, PVE::Storage::APIVER()));
}

sub type (@) {
    return 'millpond';
}

sub plugindata (@) {
    return {
        content => [{ images => 1 }, { images => 1 }],
        format => [{ raw => 1 }, 'raw'],
        'sensitive-properties' => { 'millpond-token' => 1 },
        meta => { 'display-name' => 'Millpond' },
    };
}

sub properties (@) {
    my $text = sub ($title, $description, %more) {
        return { type => 'string', title => $title, description => $description, %more };
    };
    return {
        'millpond-urls' => $text->(
            'URLs', 'What `millpond api urls` prints, with commas between them.',
            pattern => 'https://[^/,\s]+(?:,https://[^/,\s]+)*',
        ),
        'millpond-certificate' =>
            $text->('Certificate file', 'A file on every node, from `millpond api certificate`.'),
        'millpond-token' => $text->('Token', 'From `millpond token create`.'),
        'millpond-tenant' => $text->(
            'Tenant', 'The tenant that owns the volumes.',
            pattern => '[A-Za-z0-9][\w.-]*', default => 'default',
        ),
    };
}

sub options (@) {
    return {
        'millpond-urls' => {},
        'millpond-certificate' => {},
        'millpond-tenant' => { optional => 1, fixed => 1 },
        map { $_ => { optional => 1 } } qw(millpond-token nodes disable content shared bwlimit),
    };
}

sub check_config ($class, @arguments) {
    return { $class->SUPER::check_config(@arguments)->%*, shared => 1 };
}

sub on_add_hook ($class, $storeid, $scfg, %secrets) {
    my $token = $secrets{'millpond-token'} or die "a Millpond store needs a millpond-token\n";
    _client($storeid, $scfg, token => $token, patience => $STATUS_SECONDS)->get('disks?limit=1');
    return $class->on_update_hook($storeid, $scfg, %secrets);
}

sub on_update_hook ($class, $storeid, $scfg, %secrets) {
    my $token = $secrets{'millpond-token'} or return;
    make_path($SECRETS);
    PVE::Tools::file_set_contents(_token_file($storeid), "$token\n", oct 600);
    return;
}

sub on_delete_hook ($class, $storeid, @) {
    unlink _token_file($storeid);
    return;
}

# The store

sub activate_storage (@) {
    return 1;
}

sub status ($class, $storeid, $scfg, @) {
    my $cluster = _client($storeid, $scfg, patience => $STATUS_SECONDS)->cluster();
    my ($total, $free) = $cluster->@{qw(capacity_bytes free_bytes)};
    return ($total, $free, $total - $free, 1);
}

# Volumes

sub parse_volname ($class, $volname) {
    my ($base, $base_owner, $disk, $kind, $owner) =
        $volname =~ m{\A(?:(base-(\d+)-[\w.-]+)/)?((vm|base)-(\d+)-[\w.-]+)\z}a
        or die "'$volname' is not the name of a Millpond volume, such as vm-100-disk-0\n";
    return ('images', $disk, $owner, $base, $base_owner, $kind eq 'base', 'raw');
}

sub list_images ($class, $storeid, $scfg, $vmid = undef, $volids = undef, @) {
    my $client = _client($storeid, $scfg);
    my $owner = $vmid && !$volids ? "$vmid-" : q{};
    my @images;
    for my $disk (map { $client->list('disks', prefix => "$_-$owner") } qw(base vm)) {
        my ($its_owner) = $disk->{name} =~ /\A\w+-(\d+)-./ or next;
        my $volid = "$storeid:" . _volname($disk->{labels}{$BASE_LABEL}, $disk->{name});
        next if $volids && !any { $_ eq $volid } $volids->@*;
        my %facts = (size => $disk->{size}, ctime => $disk->{created}, format => 'raw');
        push @images, { volid => $volid, vmid => $its_owner, %facts };
    }
    return \@images;
}

sub alloc_image ($class, $storeid, $scfg, $vmid, $format, $name, $kib, @) {
    die "Millpond's volumes are raw, not $format\n" if $format ne 'raw';
    $name = $class->_new_name($storeid, $scfg, $vmid, $name);
    _client($storeid, $scfg)->post('disks', name => $name, size => int($kib * 1024));
    return $name;
}

sub free_image ($class, $storeid, $scfg, $volname, @) {
    $class->deactivate_volume($storeid, $scfg, $volname);
    my ($client, $route) = (_client($storeid, $scfg)->ignoring('not_found'), _route($volname));
    my @snapshots = $client->list("$route/snapshots");
    # A disk that is protected or in use must be refused before it has lost any snapshot.
    for my $part (grep { $_->{protected} } $client->get($route), @snapshots) {
        die "$volname cannot be removed: $part->{name} is protected in Millpond\n";
    }
    $client->ignoring('no_space')->post("$route/detach") if @snapshots;
    $client->remove(_route($volname, $_->{name})) for @snapshots;
    $client->remove($route);
    return;
}

sub volume_size_info ($class, $scfg, $storeid, $volname, @) {
    my $disk = _client($storeid, $scfg)->get(_route($volname) . (wantarray ? '?usage=true' : q{}));
    return $disk->{size} if !wantarray;
    return ($disk->{size}, 'raw', $disk->{used_bytes}, $disk->{labels}{$BASE_LABEL});
}

sub volume_resize ($class, $scfg, $storeid, $volname, $size, $running = 0, $snap = undef, @) {
    die "a snapshot cannot be resized\n" if $snap;
    my (undef, $disk, $vmid) = $class->parse_volname($volname);
    my $node = $running && _qemu_node($vmid, $disk);
    my $client = _client($storeid, $scfg);
    $client->post("disks/$disk/resize", size => int $size);
    return 1 if !$running;
    # QEMU learns a size only as it connects, and connects again only for a request.
    $client->post("disks/$disk/disconnect");
    for (1 .. 10 * $PATIENCE_SECONDS) {
        _ask_qemu($vmid, 'human-monitor-command', 'command-line' => qq{qemu-io $node "read 0 512"});
        return 1
            if eval { _ask_qemu($vmid, 'block_resize', 'node-name' => $node, size => int $size) };
        sleep 0.1;
    }
    die "$disk has grown, but VM $vmid sees that only after a restart: $@";
}

sub rename_volume ($class, $scfg, $storeid, $volname, $vmid, $name = undef, @) {
    $name ||= $class->find_free_diskname($storeid, $scfg, $vmid, 'raw');
    return "$storeid:" . $class->_rename($storeid, $scfg, $volname, _disk($name));
}

sub volume_has_feature ($class, $scfg, $feature, $storeid, $volname, $snap = undef, @) {
    my $is_frozen = defined _snapshot($volname, $snap);
    return 1 if $feature eq 'copy';
    return $feature eq 'clone' ? 1 : 0 if $is_frozen;
    return (any { $_ eq $feature } qw(snapshot template rename sparseinit)) ? 1 : 0;
}

# Linked clones

sub create_base ($class, $storeid, $scfg, $volname, @) {
    my $name = _disk($volname);
    $name =~ s/\Avm-/base-/ or die "$volname is a template's already\n";
    # The rename comes last, so that this can be repeated if it fails.
    $class->volume_snapshot_delete($scfg, $storeid, $volname, $BASE_SNAPSHOT);
    $class->volume_snapshot($scfg, $storeid, $volname, $BASE_SNAPSHOT);
    return $class->_rename($storeid, $scfg, $volname, $name);
}

sub clone_image ($class, $scfg, $storeid, $volname, $vmid, $snap = undef, @) {
    my $snapshot = _snapshot($volname, $snap) // die "$volname is no template's, nor a snapshot\n";
    my $base = $snap ? undef : _disk($volname);
    my $name = $class->_new_name($storeid, $scfg, $vmid);
    _give_base_snapshot($storeid, $scfg, $volname, $snap);
    _client($storeid, $scfg)->post(
        'clones',
        snapshot => _disk($volname) . "\@$snapshot",
        name => $name,
        labels => $base ? { $BASE_LABEL => $base } : {},
    );
    return _volname($base, $name);
}

# Snapshots

sub volume_snapshot ($class, $scfg, $storeid, $volname, $snap, @) {
    _client($storeid, $scfg)->post(_route($volname) . '/snapshots', name => "$snap");
    return;
}

sub volume_snapshot_rollback ($class, $scfg, $storeid, $volname, $snap, @) {
    $class->unmap_volume($storeid, $scfg, $volname);
    _client($storeid, $scfg)->post(_route($volname) . '/rollback', snapshot => "$snap");
    return;
}

sub volume_snapshot_delete ($class, $scfg, $storeid, $volname, $snap, @) {
    die "no snapshot is named\n" if !length $snap;
    _client($storeid, $scfg)->ignoring('not_found')->remove(_route($volname, $snap));
    return;
}

# Access

sub activate_volume ($class, $storeid, $scfg, $volname, $snap = undef, @) {
    my $route = _route($volname, _snapshot($volname, $snap));
    _give_base_snapshot($storeid, $scfg, $volname, $snap);
    # Proxmox says in no other way that it is starting a migration's destination.
    if ($ENV{PVE_MIGRATED_FROM} && !defined _snapshot($volname, $snap)) {
        $incoming{"$storeid:$route"} //=
            _client($storeid, $scfg)->post("$route/migrate", host => PVE::INotify::nodename());
    }
    $activated{"$storeid:$route"} = 1;
    $class->map_volume($storeid, $scfg, $volname) if _is_cloud_init($volname, $snap);
    return 1;
}

sub deactivate_volume ($class, $storeid, $scfg, $volname, $snap = undef, @) {
    my $route = _route($volname, _snapshot($volname, $snap));
    delete $_->{"$storeid:$route"} for \%activated, \%incoming;
    return $class->unmap_volume($storeid, $scfg, $volname, $snap);
}

sub map_volume ($class, $storeid, $scfg, $volname, $snap = undef, @) {
    my %destination = (
        vmid => ($class->parse_volname($volname))[2],
        holds_writes => !_is_cloud_init($volname, $snap), # swtpm stores its state as it loads it
    );
    return _device($storeid, $volname, $snap)->map_with(
        sub () { _attach($storeid, $scfg, $volname, $snap, 'vm')->{uri} },
        $incoming{ "$storeid:" . _route($volname, $snap) } ? %destination : (),
    );
}

sub unmap_volume ($class, $storeid, $scfg, $volname, $snap = undef, @) {
    _device($storeid, $volname, $snap)->unmap();
    return 1;
}

# Proxmox also asks just to compare volumes, and then no attachment is made. It activates what it
# means to open first, except a VM's saved state.
sub path ($class, $scfg, $volname, $storeid, $snap = undef, @) {
    my ($type, $disk, $owner) = $class->parse_volname($volname);
    my $route = _route($volname, _snapshot($volname, $snap));
    my $path = "millpond://$storeid/$route";
    if (_is_cloud_init($volname, $snap)) {
        $path = _device($storeid, $volname, $snap)->path();
    } elsif ($activated{"$storeid:$route"} || $disk =~ /\Avm-\d+-state-/) {
        my $export = _attach($storeid, $scfg, $volname, $snap, 'tool', 'not_found');
        $path = _patient_path($export) if $export;
    }
    return wantarray ? ($path, $owner, $type) : $path;
}

sub qemu_blockdev_options ($class, $scfg, $storeid, $volname, $machine = undef, $options = {}, @) {
    my $snap = $options->{'snapshot-name'};
    my $device = _device($storeid, $volname, $snap);
    if ($device->is_mapped() || _is_cloud_init($volname, $snap)) {
        $class->map_volume($storeid, $scfg, $volname, $snap) if $device->is_mapped();
        return { driver => 'host_device', filename => $device->path() };
    }
    # `qm showcmd` activates nothing, and must work while the VM runs.
    my $is_activated = $activated{ "$storeid:" . _route($volname, _snapshot($volname, $snap)) };
    my $export = _attach($storeid, $scfg, $volname, $snap, 'vm', $is_activated ? q{} : 'busy')
        // { export => _disk($volname), socket => '/run/millpond/nbd.sock' };
    return _nbd_options($export);
}

# Before machine version 10.0 QEMU is given a path, and no options. But Proxmox puts that into
# `-drive`, where a comma begins one, and to everything else the end of this URI is a fragment.
# Only the target of a live move becomes a drive by another way, which takes JSON.
sub _patient_path ($export) {
    for (my $depth = 1; my $caller = (caller $depth)[3]; ++$depth) {
        next if $caller !~ /::qemu_drive_mirror\z/;
        return 'json:' . encode_json({ driver => 'raw', file => _nbd_options($export) });
    }
    return "$export->{uri}#,file.reconnect-delay=$RECONNECT_SECONDS";
}

sub _nbd_options ($export) {
    return {
        driver => 'nbd',
        server => { type => 'unix', path => $export->{socket} },
        export => $export->{export},
        'reconnect-delay' => $RECONNECT_SECONDS,
    };
}

sub _attach ($storeid, $scfg, $volname, $snap, $kind, $ignored = q{}) {
    my $route = _route($volname, _snapshot($volname, $snap));
    return $incoming{"$storeid:$route"} // _client($storeid, $scfg)->ignoring($ignored)
        ->post("$route/attach", host => PVE::INotify::nodename(), kind => $kind);
}

sub _new_name ($class, $storeid, $scfg, $vmid, $name = undef) {
    return $class->find_free_diskname($storeid, $scfg, $vmid, 'raw') if !$name;
    return $name if _disk($name) eq $name && $name =~ /\Avm-$vmid-/;
    die "the name '$name' should start with 'vm-$vmid-'\n";
}

sub _rename ($class, $storeid, $scfg, $volname, $name) {
    $class->deactivate_volume($storeid, $scfg, $volname);
    _client($storeid, $scfg)->post(_route($volname) . '/rename', name => $name);
    return _volname(($class->parse_volname($volname))[3], $name);
}

sub _qemu_node ($vmid, $disk) {
    my $nodes = _ask_qemu($vmid, 'query-named-block-nodes', flat => JSON::true);
    my $node = first { $_->{drv} eq 'nbd' && $_->{file} =~ m{[/:]\Q$disk\E[~?]} } $nodes->@*;
    return $node ? $node->{'node-name'} : die "VM $vmid, which owns $disk, does not have it open\n";
}

sub _ask_qemu ($vmid, @command) {
    require PVE::QemuServer::Monitor; # it cannot be loaded while the stores are
    return PVE::QemuServer::Monitor::mon_cmd($vmid, @command);
}

sub _client ($storeid, $scfg, %overrides) {
    my $token = $overrides{token} // PVE::Tools::file_read_firstline(_token_file($storeid))
        // die "the store $storeid has no token: `pvesm set $storeid --millpond-token TOKEN`\n";
    return Millpond::Client->new(
        urls => [split /,/, $scfg->{'millpond-urls'}],
        certificate => $scfg->{'millpond-certificate'},
        tenant => $scfg->{'millpond-tenant'} // 'default',
        token => $token,
        patience => $PATIENCE_SECONDS,
        %overrides,
    );
}

sub _token_file ($storeid) {
    return "$SECRETS/$storeid.millpond";
}

sub _volname ($base, $disk) {
    return $base ? "$base/$disk" : $disk;
}

sub _disk ($volname) {
    return (__PACKAGE__->parse_volname($volname))[1];
}

# A template's volume is read by its snapshot, so on any number of nodes at once.
sub _snapshot ($volname, $snap) {
    return $snap || (_disk($volname) =~ /\Abase-/ ? $BASE_SNAPSHOT : undef);
}

# A template that comes back from Millpond's backups lacks it. Its disk has not changed since.
sub _give_base_snapshot ($storeid, $scfg, $volname, $snap) {
    return if $snap || !defined _snapshot($volname, $snap);
    _client($storeid, $scfg)->ignoring('exists')
        ->post(_route($volname) . '/snapshots', name => $BASE_SNAPSHOT);
    return;
}

# The API's path for a disk or a snapshot.
sub _route ($volname, $snap = undef) {
    return 'disks/' . _disk($volname) if !defined $snap;
    die "'$snap' is not the name of a snapshot\n" if $snap !~ /\A\w[\w.-]*\z/a;
    return _route($volname) . "/snapshots/$snap";
}

sub _device ($storeid, $volname, $snap) {
    return Millpond::Device->new($storeid, _disk($volname) . ($snap ? "\@$snap" : q{}));
}

sub _is_cloud_init ($volname, $snap) {
    return !$snap && $volname =~ /\Avm-\d+-cloudinit\z/;
}

1;
