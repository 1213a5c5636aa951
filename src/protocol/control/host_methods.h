// What managers, and other hosts, ask of a host. Orders that only an owner can carry out throw
// kStale on any other host: read the disk's record again.
#pragma once

#include "protocol/control/host.pb.h"
#include "runtime/rpc/method.h"

namespace millpond::control {

// Returns once the disk serves here. Throws kBusy, naming the owner, if a client uses it elsewhere.
inline constexpr rpc::Method<pb::AttachOrder, pb::Attached> kAttach{0x0501, rpc::kToHosts};
// The operator still waits for the order to accept that disk's loss. One that has lapsed stays so.
inline constexpr rpc::Method<pb::RefreshOrder, pb::Done> kRenewAcceptance{0x0531, rpc::kToHosts};
// Returns once the disk is destaged and has no owner. Throws kNoSpace, and serves on, if destage
// keeps failing.
inline constexpr rpc::Method<pb::DetachOrder, pb::Done> kDetach{
    0x0502, rpc::kToHosts | rpc::kFromCheckedHosts};
// Throws kExists if the name is taken.
inline constexpr rpc::Method<pb::SnapshotOrder, pb::Done> kSnapshot{0x0503, rpc::kToHosts};
// The disk's size or limits have changed, or one of its snapshots was removed. Any host takes it.
inline constexpr rpc::Method<pb::RefreshOrder, pb::Done> kRefresh{
    0x0504, rpc::kToHosts | rpc::kFromAnyHost};
// Returns once a map names every segment that the disk's log pointed to, or was about to.
inline constexpr rpc::Method<pb::RefreshOrder, pb::Done> kMapPointers{0x0530, rpc::kToHosts};
// Until it knows a later record, an owner that cannot ask the metadata opens no disk by that name.
inline constexpr rpc::Method<pb::RenameOrder, pb::Done> kForgetName{0x0505, rpc::kToHosts};
// Any host takes these three. The first ends the attachments of its clients that have let go or
// exited, and throws kBusy, naming the client, if one is still in use.
inline constexpr rpc::Method<pb::UnusedOrder, pb::Done> kRequireUnused{
    0x0520, rpc::kToHosts | rpc::kFromAnyHost};
inline constexpr rpc::Method<pb::ClientsQuery, pb::Whereabouts> kFindClients{
    0x0521, rpc::kToHosts | rpc::kFromCheckedHosts};
// Returns once the disk has no connection from before. Its clients keep their attachments.
inline constexpr rpc::Method<pb::DisconnectOrder, pb::Done> kDisconnect{0x0522, rpc::kToHosts};
// From a VM's own machine, before its process starts or plugs the disk. It may be repeated. Throws
// kBusy if the disk is in use, and kExists if it has changed since the VM that is to be resumed.
inline constexpr rpc::Method<pb::VmOrder, pb::VmAttached> kAttachVm{0x0523, rpc::kToHosts};
// Likewise, for a VM that is to load its memory, and whose attachment has been made by a command.
inline constexpr rpc::Method<pb::VmOrder, pb::VmAttached> kExpectVm{0x0526, rpc::kToHosts};
// The VM has moved here. Returns once the disk is its own, or at once if it was not next. Throws
// kBusy while its source may run.
inline constexpr rpc::Method<pb::VmOrder, pb::Done> kConfirmVm{0x0524, rpc::kToHosts};
// The VM has exited, or never started. Ends only an attachment that has its pid file. Or, with
// `running`, that of a VM which has migrated away from a host that is down.
inline constexpr rpc::Method<pb::VmOrder, pb::Done> kReleaseVm{0x0525, rpc::kToHosts};
// The VM `running` has not left this host. Calls off `migration`, and gives one that still awaits
// it. Notes its `drives`.
inline constexpr rpc::Method<pb::VmOrder, pb::PendingMigration> kKeepVm{0x0527, rpc::kToHosts};
// No memory carries `stamp` but the save in which its VM stopped. Or, with `running` instead: no
// memory of that VM carries the stamp that it started with.
inline constexpr rpc::Method<pb::VmOrder, pb::Done> kVouchForVm{0x0528, rpc::kToHosts};
// The VM `running` no longer has the disk, though its QEMU may have had no connection to close.
inline constexpr rpc::Method<pb::VmOrder, pb::Done> kUnplugFromVm{0x0529, rpc::kToHosts};
// The VM `running` has stopped with no save, and has not migrated. Carries out `disk on-stop`,
// unless a save of it has been vouched for, or another has run since.
inline constexpr rpc::Method<pb::VmOrder, pb::Done> kEndVm{0x052a, rpc::kToHosts};
// To the host of a migration's source. Returns once all of the VM's disks are its destination's.
// Throws kBusy while the source may run, or if none of them ever will be.
inline constexpr rpc::Method<pb::DetachOrder, pb::Done> kHandOverVm{
    0x0513, rpc::kToHosts | rpc::kFromCheckedHosts};
// Reads and block status for a migration's destination. Both throw kBusy once it is over.
inline constexpr rpc::Method<pb::VisitOrder, pb::VisitData> kVisitRead{
    0x0510, rpc::kToHosts | rpc::kFromCheckedHosts};
inline constexpr rpc::Method<pb::VisitOrder, pb::VisitRuns> kVisitAllocation{
    0x0511, rpc::kToHosts | rpc::kFromCheckedHosts};
// Throws kStale once the owner has stopped waiting for the step.
inline constexpr rpc::Method<pb::CutOrder, pb::CutReply> kCut{0x0512, rpc::kToHosts};

// To a manager, which passes it on.
inline constexpr rpc::Method<pb::Errand, pb::ErrandAnswer> kRunErrand{0x0514,
                                                                      rpc::kFromCheckedHosts};

}  // namespace millpond::control
