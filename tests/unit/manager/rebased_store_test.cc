#include "manager/store/rebased_store.h"

#include <gtest/gtest.h>

#include "manager/recovery/filling.h"
#include "manager/store/checksums.h"
#include "sim/world/memory_store.h"

namespace millpond::manager {
namespace {

class Rebased : public testing::Test {
 protected:
  template <class T>
  T run(Task<T> task) {
    return world.run(process, std::move(task), 1min);
  }
  static Entries records() {
    Entries entries;
    for (const auto& [key, revision] : {std::pair{"a", 900}, {"b", 3}}) {
      pb::Entry& entry = entries.emplace_back();
      entry.set_key(key);
      entry.set_value(meta::encode_value(7, pb::Ticket()));
      entry.set_revision(revision);
    }
    return entries;
  }
  Filling begin(uint32_t leap) {
    Filling filling({process.env(), etcd});
    run(filling.look());
    run(filling.begin(1, leap));
    return filling;
  }
  void recover(uint32_t leap) {
    Filling filling = begin(leap);
    run(filling.fill(records(), false));
    run(filling.finish(""));
  }
  pb::Entry get(const std::string& key) {
    meta::Reader reader({process.env(), store});
    return run(reader.get_entries({key}))[0].value_or(pb::Entry());
  }
  bool changes(const std::string& key, Revision expected) {
    pb::CommitRequest request;
    request.add_compares()->set_key(key);
    request.mutable_compares(0)->set_revision(expected);
    request.add_puts()->set_key(key);
    request.mutable_puts(0)->set_value(meta::encode_value(8, pb::Ticket()));
    return run(store.commit(request)).applied();
  }

  sim::World world{1};
  sim::Process& process = world.process("manager");
  sim::MemoryStore etcd{world};
  ChecksummedStore checksummed{etcd};
  RebasedStore store{checksummed};
};

TEST_F(Rebased, RecordsKeepTheirRevisionsUntilTheyChange) {
  recover(11);
  get(recovery_key().text);
  EXPECT_EQ(get("a").SerializeAsString(), records()[0].SerializeAsString());
  EXPECT_FALSE(changes("a", 3));
  EXPECT_TRUE(changes("a", 900));
  EXPECT_FALSE(changes("a", 900));
  EXPECT_GT(get("a").revision(), meta::base_of_leap(11));
  EXPECT_TRUE(changes("a", get("a").revision()));
}

// etcd's own revision of both records is 3.
TEST_F(Rebased, AManagerThatHasMissedARecoveryChangesNothing) {
  recover(11);
  EXPECT_FALSE(changes("a", 3));
  EXPECT_FALSE(changes("new", 0));
  get(recovery_key().text);
  etcd.wipe();
  recover(13);
  EXPECT_FALSE(changes("new", 0));
}

TEST_F(Rebased, ARecoveryThatIsOvertakenChangesNothing) {
  Filling overtaken = begin(11);
  recover(13);
  const Revision revision = etcd.revision();
  EXPECT_THROW(run(overtaken.fill({}, false)), Error);
  EXPECT_THROW(run(overtaken.finish("")), Error);
  EXPECT_EQ(etcd.revision(), revision);
}

}  // namespace
}  // namespace millpond::manager
