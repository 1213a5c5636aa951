// What an S3 server's answers mean.
#pragma once

#include "tools/bucket/options.h"
#include "tools/bucket/store.h"

namespace millpond::bucket {

struct Reply {
  long status = 0;  // zero if no whole answer came
  std::string body;
  std::string code;  // S3's name for the error, such as NoSuchKey
  std::string message;
  std::string etag;
  bool is_cut = false;         // a success began, and its body broke off
  bool left_deletion = false;  // in place of deleting the object

  bool is_success() const { return status / 100 == 2; }
  // Whether the same request may succeed later.
  bool may_pass() const;
  // Whether a server that checks what it stores may answer so for an object that has rotted.
  bool may_be_rot() const { return is_cut || (status >= 500 && may_pass()); }
};

// Sets `code` and `message` from the body, if that is one of S3's errors.
void read_complaint(Reply& reply);
// Sets what that line of its headers has.
void read_header(Reply& reply, std::string_view line);
// Names the setting that is wrong, where the reply shows it.
Error error_for(const Reply& reply, const Options& options, std::string_view method,
                const std::string& name);

struct Page {
  std::vector<Listed> objects;
  std::string next;  // empty on the last page
  std::string next_version{};
};
enum class PageOf : uint8_t { kObjects, kVersions };
// Nothing unless it is a whole page of such a listing.
std::optional<Page> parse_page(std::string_view body, PageOf kind = PageOf::kObjects);
// A server may fail once it has sent the status 200. Then the body is no XML, or an error.
bool is_broken_page(std::string_view body);

}  // namespace millpond::bucket
