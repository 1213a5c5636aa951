// The records of backups to the bucket.
#pragma once

#include "protocol/admin/backups.pb.h"
#include "protocol/meta/client.h"

namespace millpond::meta {

inline Prefix<pb::BackupJob> backup_jobs() { return {"backup-job/"}; }  // by the snapshot's layer
inline Prefix<pb::DiskBackup> last_backups() { return {"last-backup/"}; }  // by disk
inline Prefix<pb::DiskNotice> disk_notices() { return {"disk-notice/"}; }  // by first id
inline Key<pb::BackupTrouble> backup_trouble_key() { return {"backup-trouble"}; }
inline Key<pb::ExpiryTrouble> expiry_trouble_key() { return {"expiry-trouble"}; }
inline Key<pb::BucketUsage> bucket_usage_key() { return {"bucket-usage"}; }
inline Key<pb::Verification> verification_key() { return {"verification"}; }

// From which the disk's lag counts. Zero if it has no point any more.
inline int64_t restore_point_time(const pb::DiskBackup& last) {
  return last.has_created_of_rest() ? last.created_of_rest() : last.created();
}

inline pb::BackupJob backup_job_for(const Env& env, const pb::Snapshot& snapshot) {
  pb::BackupJob job;
  job.set_disk(snapshot.disk());
  job.set_snapshot(snapshot.name());
  job.set_layer(snapshot.layer());
  job.set_created(snapshot.created());
  job.set_asked(env.unix_seconds());
  return job;
}

// It expects the snapshot to have no job. That of a clone's image is added by itself.
inline void add_backup_job(Transaction& transaction, const pb::BackupJob& job) {
  transaction.expect(backup_jobs() / job.layer(), 0);
  transaction.put(backup_jobs() / job.layer(), job);
}

}  // namespace millpond::meta
