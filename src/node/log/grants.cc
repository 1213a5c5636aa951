#include "node/log/grants.h"

namespace millpond::logstore {

void require_grants(rpc::Router& router) {
  router.check_hosts(log::kRenew, [](const rpc::Connection& from, const pb::RenewRequest& request) {
    for (const pb::Ownership& ownership : request.disks())
      require_grant(from, ownership.disk(), ownership.term());
    for (const pb::Mark& mark : request.marks())
      require_grant(from, mark.disk(), log::term_of(mark.epoch()));
  });
  router.check_hosts(log::kSurvey,
                     [](const rpc::Connection& from, const pb::SurveyRequest& request) {
                       require_grant(from, request.successor().disk(), request.successor().term());
                     });
  router.check_hosts(log::kFetch, [](const rpc::Connection& from, const pb::FetchRequest& request) {
    for (const pb::RecordName& record : request.records())
      require_grant(from, request.disk(), log::term_of(record.epoch()));
  });
}

}  // namespace millpond::logstore
