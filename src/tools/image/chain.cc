#include "tools/image/chain.h"

#include <algorithm>
#include <regex>

namespace millpond::image {
namespace {

// The graph of a longer one would not fit in an argument of qemu-img.
constexpr size_t kLongestChain = 500;

std::filesystem::path place_of(const File& file) {
  return std::filesystem::read_symlink(file.handle());
}

// "vm-flat.vmdk" or "vm-s001.vmdk" beside "vm.vmdk". Another VM's would have that VM's descriptor
// in this one's place.
bool is_extent_of(const std::filesystem::path& extent, const std::filesystem::path& descriptor) {
  const std::string stem = std::filesystem::path(descriptor).replace_extension();
  return descriptor.extension() == ".vmdk" && extent.native().starts_with(stem) &&
         std::regex_match(extent.native().substr(stem.size()),
                          std::regex(R"(-(flat|delta|[sf]\d{3,4})\.vmdk)"));
}

}  // namespace

Chain::Chain(FilePtr top, Kind kind, Reach reach, std::vector<FilePtr> members)
    : files_{std::move(top)}, kind_(kind), reach_(reach), members_(std::move(members)) {}

nlohmann::json Chain::examine() {
  nlohmann::json graph;
  nlohmann::json* node = &graph;
  FilePtr file = files_.front();
  Kind kind = kind_;
  for (size_t depth = 0; depth < kLongestChain; ++depth) {
    Layer layer = examine_layer(*file, kind);
    *node = std::move(layer.node);
    if (layer.parent.empty()) return graph;
    const FilePtr parent = open(*file, layer.parent);
    const Kind parent_kind = kind_of_parent(*parent, layer.parent_format);
    if (kind.name == "vmdk") require_same_vmdk_parent(*file, *parent);
    node = &(*node)["backing"];
    file = parent;
    kind = parent_kind;
  }
  throw Error(Code::kInvalid, "the backing files of {} go round in a circle, or are over {}",
              files_.front()->name(), kLongestChain);
}

Layer Chain::examine_layer(const File& file, const Kind& kind) {
  if (kind.name == "qcow2") return examine_qcow2(file, *this);
  if (kind.name == "vmdk") return examine_vmdk(file, *this);
  if (kind.name == "vhdx") return examine_vhdx(file);
  if (kind.name == "vdi") return examine_vdi(file);
  return kind == kVhd ? examine_vhd(file) : examine_raw(file);
}

Kind Chain::kind_of_parent(const File& parent, const std::string& recorded) const {
  // A raw parent's first bytes are the guest's, so what its child records is believed.
  const Kind kind = recorded == "raw" ? kRaw : kind_of(parent);
  if (kind.family != Kind::Family::kImage) {
    throw Error(Code::kInvalid, "the backing file {} is not an image that can be read ({})",
                parent.name(), kind.name);
  }
  if (!recorded.empty() && kind.name != (recorded == "vpc" ? kVhd.name : recorded)) {
    throw Error(Code::kInvalid, "the backing file {} should be {}, but looks like {}",
                parent.name(), printable(recorded), kind.name);
  }
  if (kind == kRaw && reach_ != Reach::kAnywhere) require_whole_raw(parent, "--trust");
  return kind;
}

FilePtr Chain::open(const File& referrer, const std::string& name) {
  if (name.empty() || name.contains('\0')) throw referrer.damaged("it needs a file with no name");
  const std::string reference = fmt::format("{} refers to '{}'", referrer.name(), printable(name));
  const std::filesystem::path path = referrer.path().parent_path() / name;
  if (reach_ == Reach::kNowhere) {
    throw Error(Code::kInvalid,
                "{0}, if it is a {1} image, but a guest can make a raw image look so. Say which "
                "it is, with --format raw or --format {1}",
                reference, kind_.name);
  }
  if (reach_ == Reach::kArchive) {
    const auto member = std::ranges::find(members_, path.lexically_normal(), &File::path);
    if (member != members_.end()) return keep(*member);
    throw Error(Code::kNotFound, "{}, which is not in the archive", reference);
  }
  if (reach_ == Reach::kOwn) return keep(open_own(referrer, path, reference));
  if (!exists(path)) throw Error(Code::kNotFound, "{}, which is missing", reference);
  return keep(File::open(path, printable(path.string())));
}

FilePtr Chain::open_own(const File& referrer, const std::filesystem::path& path,
                        const std::string& reference) const {
  const auto real = weakly_canonical(path);
  if (!exists(real)) throw Error(Code::kNotFound, "{}, which is missing", reference);
  for (const FilePtr& named : members_) {
    if (place_of(*named) == real) return named;
  }
  const std::string name = printable(real.string());
  if (is_extent_of(real, place_of(referrer)) && is_regular_file(real)) {
    FilePtr file = File::open(real, name);
    // Somebody else who can write to the folder might have put a link there meanwhile.
    if (place_of(*file) == real) return file;
  }
  throw Error(Code::kInvalid,
              "{}, which may be somebody else's. If it belongs to this image, give --with {}. "
              "--trust reads whatever the image names",
              reference, name);
}

FilePtr Chain::keep(FilePtr file) { return files_.emplace_back(std::move(file)); }

void require_whole_raw(const File& file, std::string_view way_out) {
  const uint64_t claimed = length_claimed_by_contents(file);
  if (claimed <= file.size()) return;
  throw Error(Code::kInvalid,
              "{} is cut short: it has {} bytes, and its partition table or file system counts on "
              "{}. Give {} to import it as it is",
              file.name(), file.size(), claimed, way_out);
}

}  // namespace millpond::image
