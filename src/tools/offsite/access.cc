#include "tools/offsite/access.h"

#include "runtime/os/files.h"
#include "tools/bucket/s3.h"

namespace millpond::offsite {

std::shared_ptr<bucket::Repository> BucketClient::open(const pb::BucketAccess& access) {
  if (std::string wanted = access.SerializeAsString(); !repository_ || wanted != opened_) {
    const bucket::Options options{.endpoint = access.endpoint(),
                                  .bucket = access.bucket(),
                                  .prefix = access.prefix(),
                                  .region = access.region(),
                                  .access_key = access.access_key(),
                                  .secret_key_file = "",
                                  .secret_key = access.secret_key(),
                                  .ca_file = "",
                                  .ca_text = access.ca_text(),
                                  .patience = access.patience_ms() * 1ms};
    repository_ = std::make_shared<bucket::Repository>(open_s3(options, stop_.get_token()));
    opened_ = std::move(wanted);
  }
  return repository_;
}

SiteKeys to_messages(const std::vector<bucket::TenantKey>& keys) {
  SiteKeys messages;
  for (const bucket::TenantKey& key : keys) {
    pb::SiteKey& message = *messages.Add();
    message.set_tenant(key.tenant);
    message.set_number(key.number);
    message.set_secret(key.secret.data(), key.secret.size());
    message.set_master(key.master);
  }
  return messages;
}

std::vector<bucket::TenantKey> from_messages(const SiteKeys& messages) {
  std::vector<bucket::TenantKey> keys;
  for (const pb::SiteKey& each : messages) {
    if (each.secret().size() != sizeof(packing::Secret))
      throw Error(Code::kInvalid, "that is no key");
    keys.push_back({each.tenant(), each.number(), load<packing::Secret>(bytes_in(each.secret())),
                    each.master()});
  }
  return keys;
}

Task<OwnKeys> own_keys(manager::KeyService& service, std::string tenant, uint32_t number) {
  OwnKeys own;
  const std::set numbers{packing::customer_of(number), number};
  for (const uint32_t each : numbers) {
    const manager::KeyService::Secrets secrets = co_await service.secrets_of(each);
    own.master = secrets.master;
    own.keys.push_back({tenant, each, secrets.tenant});
  }
  co_return own;
}

pb::BucketAccess access_to(const std::optional<bucket::Options>& options) {
  if (!options) {
    throw Error(Code::kInvalid,
                "a manager's configuration has no section [backup]: add it on every manager's "
                "machine, and restart the managers");
  }
  pb::BucketAccess access;
  access.set_endpoint(options->endpoint);
  access.set_bucket(options->bucket);
  access.set_prefix(options->prefix);
  access.set_region(options->region);
  access.set_access_key(options->access_key);
  access.set_secret_key(bucket::secret_key_of(*options));
  if (!options->ca_file.empty()) access.set_ca_text(os::read_file(options->ca_file));
  access.set_patience_ms(options->patience / 1ms);
  return access;
}

std::vector<std::string> hosts_for_bucket(const manager::Context& context) {
  std::vector<std::string> fit;
  std::vector<std::string> draining;
  for (const pb::Host* host : context.hosts.serving()) {
    if (host->credential() == 0) (host->draining() ? draining : fit).push_back(host->name());
  }
  if (fit.empty() && draining.empty()) {
    throw Error(Code::kUnavailable,
                "no host that has the cluster's key is up, and no other is given the bucket's "
                "secret: run a host on a manager's or a node's machine");
  }
  return fit.empty() ? draining : fit;
}

}  // namespace millpond::offsite
