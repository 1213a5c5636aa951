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

// The first of each length is the usual one.
constexpr auto kAlgorithms = std::to_array<Algorithm>({{"MD5", 32},
                                                       {"SHA-1", 40},
                                                       {"SHA-224", 56},
                                                       {"SHA-256", 64},
                                                       {"SHA-384", 96},
                                                       {"SHA-512", 128},
                                                       {"SHA3-256", 64},
                                                       {"SHA3-512", 128},
                                                       {"BLAKE2b512", 128}});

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

// Null if none has digests of that length.
const char* usual_algorithm(const std::string& digest) {
  const auto* algorithm = std::ranges::find(kAlgorithms, digest.size(), &Algorithm::digits);
  return algorithm == kAlgorithms.end() ? nullptr : algorithm->name;
}

std::optional<Checksum> parse_digest(const std::string& file, const std::string& digest) {
  if (usual_algorithm(digest) == nullptr) return {};
  return Checksum{file, absl::AsciiStrToLower(digest)};
}

Error contradiction(const File& file, const std::string& actual, const std::string& listed,
                    std::string_view source) {
  return file.damaged(
      fmt::format("its {} is {}, and {} says {}", usual_algorithm(listed), actual, source, listed));
}

// "SHA256(NAME)= DIGEST", as the standard, OpenSSL and BSD variously space and spell it, or
// "DIGEST  NAME", as sha256sum writes.
std::optional<Checksum> parse_checksum(const std::string& line) {
  static const std::regex tagged(R"((?:md5|sha2?-?\d+)\s*\((.+)\)\s*=\s*([0-9a-f]+))",
                                 std::regex::icase);
  static const std::regex plain(R"(([0-9a-f]+)\s+\*?(.+))", std::regex::icase);
  if (line.size() > kLongestManifestLine) return {};
  std::smatch parts;
  const bool is_tagged = std::regex_match(line, parts, tagged);
  if (!is_tagged && !std::regex_match(line, parts, plain)) return {};
  return parse_digest(parts.str(is_tagged ? 1 : 2), parts.str(is_tagged ? 2 : 1));
}

struct Manifest {
  std::vector<Checksum> listed;
  std::string fault;  // why it may have been meant to list more
};

// In a line of any other form, each long hexadecimal word counts as a checksum of some file.
void glean(const std::string& line, Manifest& manifest) {
  constexpr size_t kFewestDigits = 16;
  for (auto at = line.begin(); at != line.end();) {
    const auto end = std::find_if_not(at, line.end(), absl::ascii_isxdigit);
    const std::string word(at, end);
    if (const std::optional<Checksum> checksum = parse_digest("", word)) {
      manifest.listed.push_back(*checksum);
    } else if (word.size() >= kFewestDigits) {
      manifest.fault = "has a checksum that is cut short, or of an unknown kind";
    }
    at = std::find_if(end, line.end(), absl::ascii_isxdigit);
  }
}

Manifest read_manifest(const File& file, bool strictly) {
  std::string text = manifest_text(file);
  if (text.find('\0') < 2) std::erase(text, '\0');  // UTF-16 with no mark
  std::ranges::replace(text, '\0', '\n');           // padding, or `sha256sum --zero`
  Manifest manifest;
  for (const auto raw : absl::StrSplit(text, absl::ByAnyChar("\r\n"))) {
    const std::string line(absl::StripAsciiWhitespace(raw));
    if (line.empty() || line.starts_with('#')) continue;
    if (const std::optional<Checksum> checksum = parse_checksum(line)) {
      manifest.listed.push_back(*checksum);
    } else if (strictly) {
      throw file.damaged(fmt::format("'{}' is not SHA256(FILE)= CHECKSUM", printable(line)));
    } else {
      glean(line, manifest);
    }
  }
  if (strictly && manifest.listed.empty()) throw file.damaged("it has no checksum");
  if (manifest.listed.empty() && manifest.fault.empty()) {
    manifest.fault = "has no checksum in plain hexadecimal";
  }
  return manifest;
}

// Failing the very path, one of that name in any folder or case, as on the machine that listed it.
FilePtr member_named(const std::vector<FilePtr>& members, const File& manifest, std::string name) {
  if (name.empty()) return nullptr;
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

// Such as SHA256SUMS.txt, disk.img.md5 or release-CHECKSUM.
bool is_list_of_checksums(const File& file) {
  static const std::regex form(
      R"(\.(mf|sha|sum)$|(^|[^a-z0-9])((md5|sha-?\d+)(sums?)?|(check|sha)sums?|hashes|digests)($|[^a-z0-9]))",
      std::regex::icase);
  // Stale copies, signatures and programs.
  static const std::regex other(R"((~|\.(bak|old|orig|sig|sign|gpg|sh|py|bat|cmd|ps1|exe))$)",
                                std::regex::icase);
  constexpr std::string_view kSignature = "-----BEGIN PGP SIGNATURE";
  const std::string name = file.path().filename();
  return name.size() <= kLongestManifestLine && std::regex_search(name, form) &&
         !std::regex_search(name, other) && file.peek(0, kSignature.size()) != kSignature &&
         !kind_named_by(file.path()) && !is_named_like_an_image(file.path());
}

}  // namespace

void require_sha256(const File& file, const std::string& expected, const OnProgress& on_progress) {
  const std::string given = absl::AsciiStrToLower(expected);
  const std::string actual = digest_of(file, "SHA-256", on_progress);
  if (actual != given) throw contradiction(file, actual, given, "--sha256");
}

void Manifests::add_archive(const std::vector<FilePtr>& members) {
  const bool is_ova = std::ranges::any_of(
      members, [](const FilePtr& member) { return ending_of(member->path()) == "ovf"; });
  for (const FilePtr& file : members) {
    if (members.size() == 1 || !is_list_of_checksums(*file)) continue;
    const bool strictly = is_ova && ending_of(file->path()) == "mf";
    const std::string source = printable(file->path().string());
    Manifest manifest = read_manifest(*file, strictly);
    for (const Checksum& listed : manifest.listed) {
      const auto is_meant = [&](const FilePtr& member) { return fits(member, listed); };
      const FilePtr member = member_named(members, *file, listed.file);
      if (member == file) continue;  // `sha256sum * > LIST` lists it while it is empty
      if (member && is_meant(member)) {
        verified_.insert(member);
        continue;
      }
      if (member) {
        const std::string& actual = digest(member, usual_algorithm(listed.digest));
        const Error error = contradiction(*member, actual, listed.digest, source);
        if (strictly) throw Error(error);
        contradicted_.emplace(member, error);  // That matters only if it is a part of the image.
        continue;
      }
      if (!strictly) {
        manifest.fault = "has a checksum that fits no file";
      } else if (std::ranges::none_of(members, is_meant)) {
        throw Error(Code::kInvalid, "{} lists {}, which is missing or damaged", file->name(),
                    printable(listed.file));
      }
      unclaimed_.push_back(listed);
    }
    if (!manifest.fault.empty()) doubt_ = source + " " + manifest.fault;
  }
}

void Manifests::unwrap(const FilePtr& wrapper) {
  if (vouches_for(wrapper)) {
    doubt_.clear();
    unclaimed_.clear();
  }
  // These would keep the outer files, and their room.
  digests_.clear();
  verified_.clear();
  contradicted_.clear();
}

void Manifests::require_sound(const FilePtr& file) {
  if (vouches_for(file) || doubt_.empty()) return;
  throw Error(Code::kInvalid,
              "{} may be damaged: no checksum vouches for it, and {}. If you know that it is "
              "sound, unpack it and import that",
              file->name(), doubt_);
}

const std::string& Manifests::digest(const FilePtr& file, const char* algorithm) {
  std::string& known = digests_[{file, algorithm}];
  if (known.empty()) known = digest_of(*file, algorithm, on_progress_);
  return known;
}

bool Manifests::fits(const FilePtr& file, const Checksum& listed) {
  return std::ranges::any_of(kAlgorithms, [&](const Algorithm& each) {
    return each.digits == listed.digest.size() && digest(file, each.name) == listed.digest;
  });
}

bool Manifests::vouches_for(const FilePtr& file) {
  if (contradicted_.contains(file)) throw Error(contradicted_.at(file));
  return verified_.contains(file) || std::ranges::any_of(unclaimed_, [&](const Checksum& listed) {
           return fits(file, listed);
         });
}

}  // namespace millpond::image
