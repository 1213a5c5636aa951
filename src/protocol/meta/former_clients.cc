#include "protocol/meta/former_clients.h"

#include "protocol/meta/attachments.h"
#include "protocol/meta/keys.h"

namespace millpond::meta {

bool leaves_pin(const pb::Attachment& attachment) {
  return came_by_name(attachment) && attachment.client().has_process();
}

void pass_on_pins(Transaction& transaction, const pb::Disk& disk) {
  pb::Pins former;
  former.set_name(disk.name());
  for (const pb::Attachment& attachment : disk.attachments()) {
    if (!leaves_pin(attachment)) continue;
    pb::Attachment& pin = *former.add_attachments();
    *pin.mutable_client() = attachment.client();
    pin.set_program(attachment.program());
    pin.set_state(pb::Attachment::ENDED);
  }
  if (!former.attachments().empty()) transaction.put(pins() / disk.name(), former);
}

Task<> inherit_pins(Reader& reader, Transaction& transaction, pb::Disk& disk) {
  const Key<pb::Pins> key = pins() / disk.name();
  const auto former = co_await reader.get(key);
  transaction.expect(key, former ? former->revision : 0);
  if (!former) co_return;
  for (const pb::Attachment& pin : former->record.attachments()) {
    if (find_attachment(disk, pin.client()) == nullptr) *disk.add_attachments() = pin;
  }
  transaction.erase(key);
}

}  // namespace millpond::meta
