#include "guest/wasm/screening.h"

#include <wabt/binary-reader-nop.h>

#include <span>
#include <vector>

#include "common/base/codec.h"
#include "guest/wasm/extensions.h"
#include "guest/wasm/limits.h"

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

  explicit Screener(ByteView binary) : binary_(binary), essence_(binary.substr(0, kHeaderSize)) {}

  Bytes& essence() { return essence_; }
  const std::string& complaint() const { return complaint_; }

  bool OnError(const wabt::Error& error) override {
    if (!complaint_.empty() || in_custom_payload_) return true;
    const auto extension = extension_behind(error.message, binary_.substr(0, error.loc.offset));
    extension ? refuse(*extension) : malformed(error.message);
    return true;
  }

  Verdict BeginSection(Index, wabt::BinarySection section, wabt::Offset size) override {
    in_custom_payload_ = false;
    if (section != wabt::BinarySection::Custom) {
      encode_to(essence_, static_cast<uint8_t>(section), binary_.substr(state->offset, size));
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
  Verdict OnFunctionCount(Index count) override { return declare(count, "functions"); }
  Verdict OnTableCount(Index count) override { return declare(count, "tables"); }
  Verdict OnMemoryCount(Index count) override { return declare(count, "memories"); }
  Verdict OnGlobalCount(Index count) override { return declare(count, "globals"); }
  Verdict OnExportCount(Index count) override { return declare(count, "exports"); }
  Verdict OnElemSegmentCount(Index count) override { return declare(count, "element segments"); }
  Verdict OnDataSegmentCount(Index count) override { return declare(count, "data segments"); }
  Verdict OnDataCount(Index count) override { return declare(count, "data segments"); }

  Verdict OnFuncType(Index, Index parameters, Type*, Index results, Type*) override {
    type_weights_.push_back((parameters + results) / kValuesPerInstruction);
    return within(parameters, limits::kParameters, "parameters in one type") |
           within(results, limits::kResults, "results in one type");
  }

  Verdict OnImportFunc(Index, std::string_view, std::string_view, Index, Index type) override {
    return add_function(type);
  }
  Verdict OnImportMemory(Index, std::string_view, std::string_view, Index memory,
                         const wabt::Limits* size) override {
    return OnMemory(memory, size);
  }
  Verdict OnMemory(Index memory, const wabt::Limits*) override {
    if (memory > 0) return refuse(Extension::kMultipleMemories);
    return Verdict::Ok;
  }
  Verdict OnFunction(Index, Index type) override { return add_function(type); }
  Verdict OnElemSegmentElemExprCount(Index, Index count) override { return grow_code(count); }

  Verdict BeginGlobalInitExpr(Index) override { return begin_constant(); }
  Verdict BeginElemSegmentInitExpr(Index) override { return begin_constant(); }
  Verdict BeginDataSegmentInitExpr(Index) override { return begin_constant(); }
  Verdict EndGlobalInitExpr(Index) override { return end_expression(); }
  Verdict EndElemSegmentInitExpr(Index) override { return end_expression(); }
  Verdict EndDataSegmentInitExpr(Index) override { return end_expression(); }
  Verdict EndFunctionBody(Index) override { return end_expression(); }

  Verdict BeginFunctionBody(Index function, wabt::Offset) override {
    locals_ = 0;
    label_weights_ = {weight_at(function_weights_, function)};
    return Verdict::Ok;
  }
  Verdict OnLocalDecl(Index, Index count, Type) override {
    return within(locals_ += count, limits::kLocals, "locals in one function") | grow_code(1);
  }
  Verdict OnOpcode(wabt::Opcode opcode) override {
    if (label_weights_.empty()) return malformed("an instruction follows the function's end");
    const auto extension = in_constant_ ? extension_of_constant(opcode) : extension_of(opcode);
    if (extension) return refuse(*extension);
    if (in_constant_ && !is_constant(opcode)) {
      return malformed("a constant expression has an instruction that is not constant");
    }
    return grow_code(1);
  }
  Verdict OnBrExpr(Index depth) override { return grow_code(label_weight(depth)); }
  Verdict OnBrIfExpr(Index depth) override { return grow_code(label_weight(depth)); }
  Verdict OnBrTableExpr(Index count, Index* depths, Index otherwise) override {
    size_t weight = label_weight(otherwise);
    for (const Index depth : std::span(depths, count)) weight += 1 + label_weight(depth);
    return grow_code(weight);
  }
  Verdict OnReturnExpr() override { return grow_code(weight_at(label_weights_, 0)); }
  Verdict OnCallExpr(Index function) override {
    return grow_code(weight_at(function_weights_, function));
  }
  Verdict OnCallIndirectExpr(Index type, Index) override {
    return grow_code(kSignatureWeight + weight_at(type_weights_, type));
  }
  Verdict OnBlockExpr(Type type) override { return nest(type); }
  Verdict OnLoopExpr(Type type) override { return nest(type); }
  Verdict OnIfExpr(Type type) override { return nest(type); }
  Verdict OnEndExpr() override {
    label_weights_.pop_back();
    return Verdict::Ok;
  }

 private:
  static constexpr size_t kHeaderSize = 8;

  // An instruction weighs more if wabt keeps a copy of a signature for it, or checks many values.
  static constexpr size_t kSignatureWeight = 3;
  static constexpr size_t kValuesPerInstruction = 4;

  // Nothing is validated yet, so any index may be out of range.
  static size_t weight_at(const std::vector<size_t>& weights, size_t index) {
    return index < weights.size() ? weights[index] : 0;
  }
  size_t label_weight(Index depth) const {
    return weight_at(label_weights_, label_weights_.size() - 1 - depth);
  }

  Verdict begin_constant() {
    in_constant_ = true;
    label_weights_ = {0};
    return Verdict::Ok;
  }
  Verdict end_expression() {
    in_constant_ = false;
    if (!label_weights_.empty()) return malformed("an expression lacks its end");
    return Verdict::Ok;
  }
  Verdict add_function(Index type) {
    function_weights_.push_back(weight_at(type_weights_, type));
    return grow_code(kSignatureWeight + function_weights_.back());
  }
  Verdict nest(Type type) {
    const size_t depth = label_weights_.size();
    label_weights_.push_back(type.IsIndex() ? weight_at(type_weights_, type.GetIndex()) : 0);
    return within(depth, limits::kNesting, "nested blocks") |
           grow_code(kSignatureWeight + label_weights_.back());
  }
  Verdict declare(size_t count, std::string_view what) {
    return within(count, limits::kDeclarations, what);
  }
  Verdict grow_code(size_t amount) {
    return within(code_size_ += amount, limits::kCodeSize, "instructions and elements");
  }
  Verdict within(size_t count, size_t limit, std::string_view what) {
    if (count <= limit) return Verdict::Ok;
    return complain(fmt::format("the module has more than the limit of {} {}", limit, what));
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
  Bytes essence_;
  std::string complaint_;
  std::vector<size_t> type_weights_;
  std::vector<size_t> function_weights_;
  std::vector<size_t> label_weights_;  // Of the enclosing blocks, outermost first.
  bool in_custom_payload_ = false;
  bool in_constant_ = false;
  size_t code_size_ = 0;
  size_t locals_ = 0;
};

}  // namespace

wabt::ReadBinaryOptions reading_options() {
  wabt::ReadBinaryOptions options;
  options.features.disable_simd();
  options.fail_on_custom_section_error = false;
  return options;
}

Result<Bytes> screen(ByteView binary) {
  if (binary.size() > limits::kModuleBytes) {
    return fail("the module is larger than the limit of {} MiB", limits::kModuleBytes >> 20);
  }
  Screener screener(binary);
  const wabt::Result read =
      wabt::ReadBinary(binary.data(), binary.size(), &screener, reading_options());
  if (!screener.complaint().empty()) return fail("{}", screener.complaint());
  if (wabt::Failed(read)) return fail("the module has a malformed section header");
  return std::move(screener.essence());
}

}  // namespace tercet::wasm
