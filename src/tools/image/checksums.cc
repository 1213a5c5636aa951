#include "tools/image/checksums.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <regex>

#include "runtime/base/units.h"
#include "tools/image/kind.h"

namespace millpond::image {
namespace {

// Far more than a line for each member that an archive may have.
constexpr uint64_t kLongestManifest = 4 * kMiB;
// std::regex recurses for each character.
constexpr size_t kLongestManifestLine = 1024;

struct Algorithm {
  const char* name;
  size_t digits;
};

constexpr auto kAlgorithms = std::to_array<Algorithm>({{"MD5", 32},
                                                       {"SHA-1", 40},
                                                       {"SHA-224", 56},
                                                       {"SHA-256", 64},
                                                       {"SHA-384", 96},
                                                       {"SHA-512", 128}});

struct Checksum {
  std::string file;
  std::string digest;  // in lower case
  const char* algorithm;
};

std::string digest_of(const File& file, const char* algorithm, const OnProgress& on_progress) {
  const std::unique_ptr<EVP_MD, void (*)(EVP_MD*)> method(EVP_MD_fetch(nullptr, algorithm, nullptr),
                                                          EVP_MD_free);
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> state(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  if (!method || EVP_DigestInit(state.get(), method.get()) != 1) {
    throw Error(Code::kInvalid, "this machine's OpenSSL cannot check the {} of {}", algorithm,
                file.name());
  }
  for (uint64_t offset = 0; offset < file.size(); offset += kMiB) {
    const std::string piece = file.peek(offset, kMiB);
    CHECK(EVP_DigestUpdate(state.get(), piece.data(), piece.size()) == 1);
    on_progress(static_cast<double>(offset) / static_cast<double>(file.size()));
  }
  std::string digest(EVP_MD_get_size(method.get()), '\0');
  CHECK(EVP_DigestFinal(state.get(), reinterpret_cast<uint8_t*>(digest.data()), nullptr) == 1);
  return absl::BytesToHexString(digest);
}

void require_digest(const File& file, const Checksum& listed, std::string_view source,
                    const OnProgress& on_progress) {
  const std::string actual = digest_of(file, listed.algorithm, on_progress);
  if (actual == listed.digest) return;
  throw file.damaged(
      fmt::format("its {} is {}, and {} says {}", listed.algorithm, actual, source, listed.digest));
}

// Windows writes UTF-16, of which only ASCII is kept: a file is also known by its checksum.
std::string manifest_text(const File& manifest) {
  std::string text = manifest.peek(0, kLongestManifest);
  if (text.starts_with("\xef\xbb\xbf")) return text.substr(3);
  const bool is_big_endian = text.starts_with("\xfe\xff");
  if (!is_big_endian && !text.starts_with("\xff\xfe")) return text;
  std::string narrow;
  for (size_t at = 2; at < text.size(); at += 2) {
    const uint64_t unit = is_big_endian ? big<uint16_t>(text, at) : little<uint16_t>(text, at);
    narrow += unit < 0x80 ? static_cast<char>(unit) : '?';
  }
  return narrow;
}

// "SHA256(NAME)= DIGEST", as the standard, OpenSSL and BSD variously space and spell it, or
// "DIGEST  NAME", as sha256sum writes. The digest's length tells the algorithm.
std::optional<Checksum> parse_checksum(const std::string& line) {
  static const std::regex tagged(R"((?:md5|sha2?-?\d+)\s*\((.+)\)\s*=\s*([0-9a-f]+))",
                                 std::regex::icase);
  static const std::regex plain(R"(([0-9a-f]+)\s+\*?(.+))", std::regex::icase);
  if (line.size() > kLongestManifestLine) return {};
  std::smatch parts;
  const bool is_tagged = std::regex_match(line, parts, tagged);
  if (!is_tagged && !std::regex_match(line, parts, plain)) return {};
  const std::string digest = absl::AsciiStrToLower(parts.str(is_tagged ? 2 : 1));
  const auto* algorithm = std::ranges::find(kAlgorithms, digest.size(), &Algorithm::digits);
  if (algorithm == kAlgorithms.end()) return {};
  return Checksum{parts.str(is_tagged ? 1 : 2), digest, algorithm->name};
}

std::vector<Checksum> read_manifest(const File& manifest, bool strictly) {
  std::string text = manifest_text(manifest);
  std::erase(text, '\0');  // Some are padded, and some are UTF-16 with no mark.
  std::vector<Checksum> listed;
  for (const auto raw : absl::StrSplit(text, absl::ByAnyChar("\r\n"))) {
    const std::string line(absl::StripAsciiWhitespace(raw));
    if (line.empty() || line.starts_with('#')) continue;
    if (const std::optional<Checksum> checksum = parse_checksum(line)) {
      listed.push_back(*checksum);
    } else if (strictly) {
      throw manifest.damaged(fmt::format("'{}' is not SHA256(FILE)= CHECKSUM", printable(line)));
    }
  }
  if (strictly && listed.empty()) throw manifest.damaged("it has no checksum");
  return listed;
}

// Failing the very path, one of that name in any folder or case, as on the machine that listed it.
FilePtr member_named(const std::vector<FilePtr>& members, const File& manifest, std::string name) {
  std::ranges::replace(name, '\\', '/');
  const auto path = (manifest.path().parent_path() / name).lexically_normal();
  if (const auto exact = std::ranges::find(members, path, &File::path); exact != members.end()) {
    return *exact;
  }
  const auto folded = [](const std::filesystem::path& each) {
    return absl::AsciiStrToLower(each.filename().string());
  };
  const auto alike = std::ranges::find_if(
      members, [&](const FilePtr& member) { return folded(member->path()) == folded(path); });
  return alike == members.end() ? nullptr : *alike;
}

bool is_list_of_checksums(const std::filesystem::path& path) {
  static const std::regex form(R"(mf|(md5|sha\d+)(sums?)?)", std::regex::icase);
  const std::string word = path.has_extension() ? ending_of(path) : path.filename().string();
  return word.size() <= kLongestManifestLine && std::regex_match(word, form);
}

}  // namespace

void require_sha256(const File& file, const std::string& expected, const OnProgress& on_progress) {
  require_digest(file, {.digest = absl::AsciiStrToLower(expected), .algorithm = "SHA-256"},
                 "--sha256", on_progress);
}

void verify_manifests(const std::vector<FilePtr>& members, const OnProgress& on_progress) {
  const bool is_ova = std::ranges::any_of(
      members, [](const FilePtr& member) { return ending_of(member->path()) == "ovf"; });
  for (const FilePtr& manifest : members) {
    if (!is_list_of_checksums(manifest->path())) continue;
    const bool strictly = is_ova && ending_of(manifest->path()) == "mf";
    for (const Checksum& listed : read_manifest(*manifest, strictly)) {
      const auto fits = [&](const FilePtr& member) {
        return digest_of(*member, listed.algorithm, on_progress) == listed.digest;
      };
      const FilePtr member = member_named(members, *manifest, listed.file);
      if (member == manifest) continue;  // `sha256sum * > LIST` lists it while it is empty
      if (member) {
        require_digest(*member, listed, printable(manifest->path().string()), on_progress);
      } else if (strictly && std::ranges::none_of(members, fits)) {
        throw Error(Code::kInvalid, "{} lists {}, which is missing or damaged", manifest->name(),
                    printable(listed.file));
      }
    }
  }
}

}  // namespace millpond::image
