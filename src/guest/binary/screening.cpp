#include "guest/binary/screening.h"

#include <wabt/binary-reader-nop.h>

#include "common/base/codec.h"
#include "guest/binary/extensions.h"
#include "guest/binary/limits.h"

namespace tercet::wasm {
namespace {

using wabt::Index;
using wabt::Type;

bool is_constant(wabt::Opcode opcode) {
  switch (opcode) {
    case wabt::Opcode::I32Const:
    case wabt::Opcode::I64Const:
    case wabt::Opcode::F32Const:
    case wabt::Opcode::F64Const:
    case wabt::Opcode::GlobalGet:
    case wabt::Opcode::RefNull:
    case wabt::Opcode::RefFunc:
    case wabt::Opcode::End:
      return true;
    default:
      return false;
  }
}

class Screener final : public wabt::BinaryReaderNop {
 public:
  using Verdict = wabt::Result;

  explicit Screener(ByteView binary)
      : binary_(binary), result_{Bytes(binary.substr(0, kHeaderSize))} {}

  ScreenedModule& result() { return result_; }
  const std::string& complaint() const { return complaint_; }

  bool OnError(const wabt::Error& error) override {
    if (!complaint_.empty() || in_custom_payload_) return true;
    const auto extension = extension_behind(error.message, binary_.substr(0, error.loc.offset));
    extension ? refuse(*extension) : malformed(error.message);
    return true;
  }

  Verdict BeginSection(Index, wabt::BinarySection section, wabt::Offset size) override {
    in_custom_payload_ = false;
    if (section != wabt::BinarySection::Custom && section != wabt::BinarySection::Code) {
      encode_to(result_.outline, static_cast<uint8_t>(section),
                binary_.substr(state->offset, size));
    }
    return Verdict::Ok;
  }

  // A custom section's name must be well formed, but the rest of it may be anything.
  Verdict BeginCustomSection(Index, wabt::Offset, std::string_view) override {
    in_custom_payload_ = true;
    return Verdict::Ok;
  }

  Verdict OnTypeCount(Index count) override { return declare(count, "types"); }
  Verdict OnImportCount(Index count) override { return declare(count, "imports"); }
  Verdict OnFunctionCount(Index count) override {
    return within(count, limits::kFunctions, "functions");
  }
  Verdict OnTableCount(Index count) override { return declare(count, "tables"); }
  Verdict OnMemoryCount(Index count) override { return declare(count, "memories"); }
  Verdict OnGlobalCount(Index count) override { return declare(count, "globals"); }
  Verdict OnExportCount(Index count) override { return declare(count, "exports"); }
  Verdict OnElemSegmentCount(Index count) override { return declare(count, "element segments"); }
  Verdict OnDataSegmentCount(Index count) override { return declare(count, "data segments"); }
  Verdict OnDataCount(Index count) override {
    result_.counts_data_segments = true;
    return declare(count, "data segments");
  }

  Verdict OnFuncType(Index, Index parameters, Type*, Index results, Type*) override {
    type_sizes_.push_back(parameters + results);
    return within(parameters, limits::kParameters, "parameters in one type") |
           within(results, limits::kResults, "results in one type");
  }

  Verdict OnImportFunc(Index, std::string_view, std::string_view, Index function,
                       Index type) override {
    return OnFunction(function, type);
  }
  // wabt keeps a copy of the type for each function.
  Verdict OnFunction(Index, Index type) override {
    if (type < type_sizes_.size()) signature_values_ += type_sizes_[type];
    return within(signature_values_, limits::kSignatureValues, "parameters and results in all");
  }
  Verdict OnImportMemory(Index, std::string_view, std::string_view, Index memory,
                         const wabt::Limits* size) override {
    return OnMemory(memory, size);
  }
  Verdict OnMemory(Index memory, const wabt::Limits*) override {
    if (memory > 0) return refuse(Extension::kMultipleMemories);
    return Verdict::Ok;
  }
  Verdict OnElemSegmentElemExprCount(Index, Index count) override { return add_elements(count); }

  Verdict BeginGlobalInitExpr(Index) override { return begin_constant(); }
  Verdict BeginElemSegmentInitExpr(Index) override { return begin_constant(); }
  Verdict BeginDataSegmentInitExpr(Index) override { return begin_constant(); }
  Verdict EndGlobalInitExpr(Index) override { return end_constant(); }
  Verdict EndElemSegmentInitExpr(Index) override { return end_constant(); }
  Verdict EndDataSegmentInitExpr(Index) override { return end_constant(); }

  // The code of functions is skipped, so this is in a constant expression.
  Verdict OnOpcode(wabt::Opcode opcode) override {
    if (const auto extension = extension_of_constant(opcode)) return refuse(*extension);
    if (!is_constant(opcode)) {
      return malformed("a constant expression has an instruction that is not constant");
    }
    in_constant_ = opcode != wabt::Opcode::End;
    return add_elements(in_constant_ ? 1 : 0);
  }

  Verdict BeginFunctionBody(Index, wabt::Offset size) override {
    if (size > binary_.size() - state->offset) return malformed("a function is cut short");
    result_.functions.push_back(binary_.substr(state->offset, size));
    return within(size, limits::kFunctionBytes, "bytes in one function");
  }
  Verdict EndCodeSection() override {
    constexpr ByteView kUnreachable("\0\0\x0b", 3);  // It is valid whatever the function's type.
    const std::vector<ByteView> stubs(result_.functions.size(), kUnreachable);
    encode_to(result_.outline, static_cast<uint8_t>(wabt::BinarySection::Code), encode(stubs));
    return Verdict::Ok;
  }

 private:
  static constexpr size_t kHeaderSize = 8;

  Verdict begin_constant() {
    in_constant_ = true;
    return Verdict::Ok;
  }
  Verdict end_constant() {
    if (in_constant_) return malformed("an expression lacks its end");
    return Verdict::Ok;
  }
  Verdict add_elements(size_t count) {
    return within(elements_ += count, limits::kElements, "elements and initial values");
  }
  Verdict declare(size_t count, std::string_view what) {
    return within(count, limits::kDeclarations, what);
  }
  Verdict within(size_t count, size_t limit, std::string_view what) {
    if (count <= limit) return Verdict::Ok;
    return complain(limits::exceeded(limit, what));
  }

  Verdict refuse(Extension extension) { return complain(refusal_of(extension)); }
  Verdict malformed(std::string_view how) {
    return complain(fmt::format("the module is malformed at byte {}: {}", state->offset, how));
  }
  Verdict complain(std::string complaint) {
    complaint_ = std::move(complaint);
    return Verdict::Error;
  }

  ByteView binary_;
  ScreenedModule result_;
  std::string complaint_;
  bool in_custom_payload_ = false;
  bool in_constant_ = false;
  size_t elements_ = 0;
  std::vector<size_t> type_sizes_;
  size_t signature_values_ = 0;
};

}  // namespace

wabt::ReadBinaryOptions reading_options() {
  wabt::ReadBinaryOptions options;
  options.features.disable_simd();
  options.fail_on_custom_section_error = false;
  return options;
}

Result<ScreenedModule> screen(ByteView binary) {
  if (binary.size() > limits::kModuleBytes) {
    return fail("the module is larger than the limit of {} MiB: strip or optimise it",
                limits::kModuleBytes >> 20);
  }
  Screener screener(binary);
  wabt::ReadBinaryOptions options = reading_options();
  options.skip_function_bodies = true;
  const wabt::Result read = wabt::ReadBinary(binary.data(), binary.size(), &screener, options);
  if (!screener.complaint().empty()) return fail("{}", screener.complaint());
  if (wabt::Failed(read)) return fail("the module has a malformed section header");
  return std::move(screener.result());
}

}  // namespace tercet::wasm
