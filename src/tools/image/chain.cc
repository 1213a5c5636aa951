#include "tools/image/chain.h"

#include <algorithm>

namespace millpond::image {
namespace {

// The graph of a longer one would not fit in an argument of qemu-img.
constexpr size_t kLongestChain = 500;

bool looks_like_a_disk(const File& file) {
  const Kind kind = kind_of(file);
  return (kind != kRaw && kind.family == Kind::Family::kImage) ||
         length_claimed_by_contents(file) != 0;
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
  if (reach_ == Reach::kFolder) return keep(open_beside(path, reference));
  if (!exists(path)) throw Error(Code::kNotFound, "{}, which is missing", reference);
  return keep(File::open(path, printable(path.string())));
}

FilePtr Chain::open_beside(const std::filesystem::path& path, const std::string& reference) const {
  const auto untrusted = [&](std::string_view why) {
    return Error(Code::kInvalid, "{}, {}. Give --trust to import that too", reference, why);
  };
  const auto folder = canonical(files_.front()->path().parent_path());
  const auto real = weakly_canonical(path);
  if (real.parent_path() != folder) throw untrusted("which is not in the same folder");
  if (!exists(real)) throw Error(Code::kNotFound, "{}, which is missing", reference);
  if (real.filename().string().starts_with('.')) throw untrusted("which is hidden");
  if (!is_regular_file(real)) throw untrusted("which is not a regular file");
  FilePtr file = File::open(real, printable(real.string()));
  // Somebody else who can write to the folder might have put a link there meanwhile.
  if (std::filesystem::read_symlink(file->handle()) != real) throw untrusted("which has moved");
  if (!is_named_like_an_image(real) && !looks_like_a_disk(*file)) {
    throw untrusted("which is an image neither by its name nor by its contents");
  }
  return file;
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
