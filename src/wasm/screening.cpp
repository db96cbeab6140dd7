#include "wasm/screening.h"

#include <wabt/binary-reader-nop.h>

#include <optional>
#include <vector>

#include "base/codec.h"
#include "wasm/limits.h"

namespace tercet::wasm {
namespace {

using wabt::Index;
using wabt::Type;

class Screener final : public wabt::BinaryReaderNop {
 public:
  using Verdict = wabt::Result;

  explicit Screener(ByteView binary) : binary_(binary), essence_(binary.substr(0, kHeaderSize)) {}

  Bytes& essence() { return essence_; }
  const std::string& complaint() const { return complaint_; }

  bool OnError(const wabt::Error& error) override {
    if (complaint_.empty() && !in_custom_payload_) {
      complaint_ =
          fmt::format("the module is malformed at byte {}: {}", error.loc.offset, error.message);
    }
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
    arities_.push_back(parameters + results);
    return within(parameters, limits::kParameters, "parameters in one type") |
           within(results, limits::kResults, "results in one type");
  }

  Verdict OnImportFunc(Index, std::string_view, std::string_view, Index, Index type) override {
    return grow_code(weight_of(type));
  }
  Verdict OnFunction(Index, Index type) override { return grow_code(weight_of(type)); }
  Verdict OnElemSegmentElemExprCount(Index, Index count) override { return grow_code(count); }

  Verdict BeginFunctionBody(Index, wabt::Offset) override {
    locals_ = nesting_ = 0;
    return Verdict::Ok;
  }
  Verdict OnLocalDecl(Index, Index count, Type) override {
    return within(locals_ += count, limits::kLocals, "locals in one function") | grow_code(1);
  }
  Verdict OnOpcode(wabt::Opcode) override { return grow_code(1); }
  Verdict OnBrTableExpr(Index targets, Index*, Index) override { return grow_code(targets); }
  Verdict OnCallIndirectExpr(Index type, Index) override { return grow_code(weight_of(type)); }
  Verdict OnBlockExpr(Type type) override { return nest(type); }
  Verdict OnLoopExpr(Type type) override { return nest(type); }
  Verdict OnIfExpr(Type type) override { return nest(type); }
  Verdict OnEndExpr() override {
    if (nesting_ > 0) --nesting_;
    return Verdict::Ok;
  }

 private:
  static constexpr size_t kHeaderSize = 8;

  // Whatever has a type carries a copy of it in wabt's tree.
  size_t weight_of(Index type) const {
    return 3 + (type < arities_.size() ? arities_[type] / 4 : 0);
  }

  Verdict nest(Type type) {
    return within(++nesting_, limits::kNesting, "nested blocks") |
           grow_code(weight_of(type.IsIndex() ? type.GetIndex() : wabt::kInvalidIndex));
  }
  Verdict declare(size_t count, std::string_view what) {
    return within(count, limits::kDeclarations, what);
  }
  Verdict grow_code(size_t amount) {
    return within(code_size_ += amount, limits::kCodeSize, "instructions and elements");
  }
  Verdict within(size_t count, size_t limit, std::string_view what) {
    if (count <= limit) return Verdict::Ok;
    complaint_ = fmt::format("the module has more than the limit of {} {}", limit, what);
    return Verdict::Error;
  }

  ByteView binary_;
  Bytes essence_;
  std::string complaint_;
  std::vector<size_t> arities_;
  bool in_custom_payload_ = false;
  size_t code_size_ = 0;
  size_t locals_ = 0;
  size_t nesting_ = 0;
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
