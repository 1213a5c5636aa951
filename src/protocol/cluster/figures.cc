#include "protocol/cluster/figures.h"

#include <google/protobuf/reflection.h>

namespace millpond::cluster {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

std::string label_of(const Message& row) {
  const FieldDescriptor* first = row.GetDescriptor()->field(0);
  const bool is_text = first->cpp_type() == FieldDescriptor::CPPTYPE_STRING;
  return is_text ? row.GetReflection()->GetString(row, first) : "";
}

Message& row_for(Message& sum, const FieldDescriptor* field, const std::string& label) {
  const auto& fields = *sum.GetReflection();
  for (int i = 0; !label.empty() && i < fields.FieldSize(sum, field); ++i) {
    Message& row = *fields.MutableRepeatedMessage(&sum, field, i);
    if (label_of(row) == label) return row;
  }
  return *fields.AddMessage(&sum, field);
}

void add_buckets(Message& sum, const Message& part, const FieldDescriptor* field) {
  const auto sums = sum.GetReflection()->GetMutableRepeatedFieldRef<uint64_t>(&sum, field);
  const auto parts = part.GetReflection()->GetRepeatedFieldRef<uint64_t>(part, field);
  while (sums.size() < parts.size()) sums.Add(0);
  for (int i = 0; i < parts.size(); ++i) sums.Set(i, sums.Get(i) + parts.Get(i));
}

}  // namespace

// NOLINTNEXTLINE(misc-no-recursion): as deep as the messages are nested
void add_figures(Message& sum, const Message& part) {
  const auto& of = *part.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  of.ListFields(part, &fields);
  for (const FieldDescriptor* field : fields) {
    const FieldDescriptor::CppType type = field->cpp_type();
    if (type == FieldDescriptor::CPPTYPE_MESSAGE && field->is_repeated()) {
      for (int i = 0; i < of.FieldSize(part, field); ++i) {
        const Message& row = of.GetRepeatedMessage(part, field, i);
        add_figures(row_for(sum, field, label_of(row)), row);
      }
    } else if (type == FieldDescriptor::CPPTYPE_MESSAGE) {
      add_figures(*of.MutableMessage(&sum, field), of.GetMessage(part, field));
    } else if (field->is_repeated()) {
      add_buckets(sum, part, field);
    } else if (type == FieldDescriptor::CPPTYPE_STRING) {
      of.SetString(&sum, field, of.GetString(part, field));
    } else if (type == FieldDescriptor::CPPTYPE_UINT32) {
      of.SetUInt32(&sum, field, of.GetUInt32(sum, field) + of.GetUInt32(part, field));
    } else {
      of.SetUInt64(&sum, field, of.GetUInt64(sum, field) + of.GetUInt64(part, field));
    }
  }
}

}  // namespace millpond::cluster
