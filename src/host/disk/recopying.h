// Gives a disk's logged records their copies again while they cannot be destaged.
//
// A copy is the same record, as it is packed, appended in the open epoch. So it needs no key, no
// room in the pool and no commit, and takeovers, fetches and releases treat it as any other. Its
// mark is its own number, which no first copy's is.
#pragma once

#include "host/disk/takeover.h"

namespace millpond::disk {

// Not one that is merely slow or full.
bool is_lost_log(appender::Links& links, const pb::Member& member);

// For an open disk, until its ownership ends. `acknowledged` gives its last such record, and
// `yielded_until` the last time that its destage was put off, which does not make it stuck.
Task<> keep_recopying(Context& context, Ownership& ownership, std::function<Seq()> acknowledged,
                      std::function<Time()> yielded_until);

// For a disk that has been recovered, and cannot open for want of its key. It takes seconds at
// most, and what it has copied by then counts. The ownership must end afterwards.
Task<> recopy_unopened(Context& context, Ownership& ownership, const Recovered& recovered);
// Whether that has work to do.
bool wants_recopying_unopened(appender::Links& links, const pb::Disk& disk);

}  // namespace millpond::disk
