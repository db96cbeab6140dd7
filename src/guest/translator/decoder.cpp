#include "guest/translator/decoder.h"

#include <wabt/binary-reader-ir.h>
#include <wabt/cast.h>
#include <wabt/ir.h>
#include <wabt/validator.h>

#include <map>

#include "guest/binary/body_reader.h"
#include "guest/binary/definition.h"
#include "guest/binary/limits.h"
#include "guest/binary/opcodes.h"
#include "guest/binary/screening.h"
#include "guest/binary/validator.h"
#include "guest/translator/translator.h"

namespace tercet::wasm {
namespace {

Extent extent_of(const wabt::Limits& limits) {
  return {static_cast<uint32_t>(limits.initial),
          limits.has_max ? std::optional<uint32_t>(limits.max) : std::nullopt};
}

Value value_of(const wabt::Const& constant) {
  const bool is_wide = constant.type() == wabt::Type::I64 || constant.type() == wabt::Type::F64;
  return is_wide ? constant.u64() : constant.u32();
}

// Copies a module's validated outline into our own terms. wabt's validator lets a few things
// through, such as an empty offset expression, so the first such fault is kept as the result.
class Converter {
 public:
  Converter(const wabt::Module& source, Definition& result)
      : source_(source), result_(result), declarations_{result} {}

  Result<Declarations> convert() && {
    convert_functions();
    convert_storage();
    convert_imports_and_exports();
    convert_segments();
    TERCET_TRY(verdict_);
    return std::move(declarations_);
  }

 private:
  void convert_functions() {
    declarations_.is_referenced.resize(source_.funcs.size());
    std::map<Signature, uint32_t> known;
    for (const wabt::TypeEntry* entry : source_.types) {
      const wabt::FuncSignature& type = wabt::cast<wabt::FuncType>(entry)->sig;
      const Signature signature{convert(type.param_types), convert(type.result_types)};
      const auto [place, is_new] = known.emplace(signature, known.size());
      if (is_new) result_.signatures.push_back(signature);
      declarations_.signature_of_type.push_back(place->second);
    }
    for (const wabt::Func* function : source_.funcs) {
      result_.function_signatures.push_back(
          declarations_.signature_of_type[function->decl.type_var.index()]);
    }
    result_.imported_functions = source_.num_func_imports;
    if (!source_.starts.empty()) result_.start_function = source_.starts.front()->index();
  }

  void convert_storage() {
    uint64_t entries = 0;
    for (const wabt::Table* table : source_.tables) {
      result_.tables.push_back({convert(table->elem_type), extent_of(table->elem_limits)});
      entries += table->elem_limits.initial;
    }
    if (result_.tables.size() > limits::kTables || entries > limits::kTableEntries) {
      verdict_ = fail("the module has more than the limit of {} tables or {} table entries",
                      limits::kTables, limits::kTableEntries);
    }
    if (!source_.memories.empty()) result_.memory = extent_of(source_.memories[0]->page_limits);
    for (const wabt::Global* global : source_.globals) {
      const bool is_imported = result_.globals.size() < source_.num_global_imports;
      result_.globals.push_back({{convert(global->type), global->mutable_}});
      if (!is_imported) result_.globals.back().initial = convert(global->init_expr);
    }
  }

  void convert_imports_and_exports() {
    static_assert(static_cast<int>(wabt::ExternalKind::Global) ==
                  static_cast<int>(ExternalKind::kGlobal));
    std::map<ExternalKind, uint32_t> counts;
    for (const wabt::Import* import : source_.imports) {
      const auto kind = static_cast<ExternalKind>(import->kind());
      result_.imports.push_back({import->module_name, import->field_name, kind, counts[kind]++});
    }
    for (const wabt::Export* item : source_.exports) {
      result_.exports.push_back(
          {item->name, static_cast<ExternalKind>(item->kind), item->var.index()});
      if (item->kind == wabt::ExternalKind::Func) refer_to(item->var.index());
    }
  }

  void convert_segments() {
    for (const wabt::ElemSegment* source : source_.elem_segments) {
      ElementSegment& segment = result_.element_segments.emplace_back();
      declarations_.element_types.push_back(convert(source->elem_type));
      segment.is_passive = source->kind == wabt::SegmentKind::Passive;
      if (source->kind == wabt::SegmentKind::Active) {
        segment.table = source->table_var.index();
        segment.offset = convert(source->offset);
      }
      for (const wabt::ExprList& element : source->elem_exprs) {
        segment.elements.push_back(convert(element));
      }
    }
    for (const wabt::DataSegment* source : source_.data_segments) {
      DataSegment& segment = result_.data_segments.emplace_back();
      if (source->kind == wabt::SegmentKind::Active) segment.offset = convert(source->offset);
      segment.bytes.assign(source->data.begin(), source->data.end());
    }
  }

  ConstantExpression convert(const wabt::ExprList& expression) {
    using enum ConstantExpression::Kind;
    if (expression.size() == 1) {
      const wabt::Expr* only = &expression.front();
      if (wabt::isa<wabt::RefNullExpr>(only)) return {kValue, 0};
      if (auto* it = wabt::dyn_cast<wabt::ConstExpr>(only)) return {kValue, value_of(it->const_)};
      if (auto* it = wabt::dyn_cast<wabt::RefFuncExpr>(only)) return refer_to(it->var.index());
      if (auto* it = wabt::dyn_cast<wabt::GlobalGetExpr>(only)) return {kGlobal, it->var.index()};
    }
    verdict_ = fail("the module is invalid: a constant expression must be a single constant");
    return {};
  }

  ConstantExpression refer_to(uint32_t function) {
    declarations_.is_referenced.at(function) = true;
    return {ConstantExpression::Kind::kFunction, function};
  }

  ValueType convert(wabt::Type type) {
    if (const auto known = value_type_of(type)) return *known;
    verdict_ = fail("the module uses the type {}, which is not supported", type.GetName());
    return {};
  }

  std::vector<ValueType> convert(const wabt::TypeVector& types) {
    std::vector<ValueType> converted;
    for (const wabt::Type type : types) converted.push_back(convert(type));
    return converted;
  }

  const wabt::Module& source_;
  Definition& result_;
  Declarations declarations_;
  Result<> verdict_;
};

Result<Declarations> decode_outline(ByteView outline, Definition& definition) {
  const wabt::ReadBinaryOptions options = reading_options();
  wabt::Module module;
  wabt::Errors errors;
  if (wabt::Failed(
          wabt::ReadBinaryIr("", outline.data(), outline.size(), options, &errors, &module)) ||
      wabt::Failed(
          wabt::ValidateModule(&module, &errors, wabt::ValidateOptions(options.features)))) {
    return fail("the module is invalid: {:.300}",
                errors.empty() ? "no reason given" : errors.front().message);
  }
  return Converter(module, definition).convert();
}

// An import gets a body that calls it, so that it can be exported and put in tables.
void forward_to_import(uint32_t function, std::span<const ValueType> parameters, Body& body) {
  body = {.locals = {parameters.begin(), parameters.end()}};
  for (uint32_t local = 0; local < parameters.size(); ++local) {
    body.instructions.push_back({wabt::Opcode::LocalGet, local});
  }
  body.instructions.push_back({wabt::Opcode::Call, function});
  body.instructions.push_back({wabt::Opcode::End});
}

Result<Code> translate_functions(ByteView binary, std::span<const ByteView> functions,
                                 const Declarations& declarations) {
  const Definition& definition = declarations.definition;
  size_t code_bytes = 0;
  for (const ByteView code : functions) code_bytes += code.size();

  BodyReader reader(binary);
  Validator validator(declarations);
  Assembler assembler(code_bytes);
  Body body;
  for (uint32_t function = 0; function < definition.function_signatures.size(); ++function) {
    const auto& parameters = definition.signature_of(function).parameters;
    if (function < definition.imported_functions) {
      forward_to_import(function, parameters, body);
    } else {
      const ByteView code = functions[function - definition.imported_functions];
      TERCET_TRY(reader.read(code, parameters, body));
    }
    TERCET_TRY(validator.validate(function, body));
    TERCET_TRY(Translator(declarations, assembler, function, body).translate());
  }
  return std::move(assembler).finish();
}

Result<Definition> decode_module(ByteView binary) {
  const Result<ScreenedModule> screened = screen(binary);
  TERCET_TRY(screened);
  Definition definition;
  Result<Declarations> declarations = decode_outline(screened->outline, definition);
  TERCET_TRY(declarations);
  declarations->counts_data_segments = screened->counts_data_segments;
  if (screened->functions.size() + definition.imported_functions !=
      definition.function_signatures.size()) {
    return fail("the module is malformed: not every function has its code");
  }
  Result<Code> code = translate_functions(binary, screened->functions, *declarations);
  TERCET_TRY(code);
  definition.code = std::move(*code);
  return definition;
}

}  // namespace

Result<Module> load_module(ByteView binary) {
  Result<Definition> definition = decode_module(binary);
  TERCET_TRY(definition);
  definition->names = {binary, definition->function_signatures.size()};
  return Module(std::make_shared<const Definition>(std::move(*definition)));
}

}  // namespace tercet::wasm
