#include "oracle.h"

#include <wabt/binary-reader.h>
#include <wabt/cast.h>
#include <wabt/interp/binary-reader-interp.h>
#include <wabt/interp/interp.h>

#include "common/base/check.h"

namespace tercet::wasm::differential {
namespace {

namespace interp = wabt::interp;

std::vector<uint64_t> bits_of(const interp::Values& values, const interp::ValueTypes& types) {
  std::vector<uint64_t> bits;
  for (size_t i = 0; i < values.size(); ++i) {
    const bool is_wide = types[i] == wabt::Type::I64 || types[i] == wabt::Type::F64;
    bits.push_back(is_wide ? values[i].Get<uint64_t>() : values[i].Get<uint32_t>());
  }
  return bits;
}

}  // namespace

struct Oracle::State {
  template <class T>
  typename T::Ptr exported(const std::string& name) {
    size_t index = 0;
    while (module->export_types().at(index).name != name) ++index;
    return store.UnsafeGet<T>(instance->exports()[index]);
  }

  interp::Store store;
  interp::Module::Ptr module;
  interp::Instance::Ptr instance;
  std::vector<Observation> observations;
};

Oracle::Oracle(const std::string& binary) : state_(std::make_unique<State>()) {
  wabt::Errors errors;
  interp::ModuleDesc description;
  TERCET_CHECK(wabt::Succeeded(
      interp::ReadBinaryInterp("", binary.data(), binary.size(), {}, &errors, &description)));
  state_->module = interp::Module::New(state_->store, description);

  interp::RefVec imports;
  for (const interp::ImportType& import : state_->module->import_types()) {
    const interp::FuncType type = *wabt::cast<interp::FuncType>(import.type.get());
    const std::string name = "import " + std::to_string(imports.size());
    const auto note = [this, type, name](auto&, const interp::Values& arguments, auto&, auto*) {
      state_->observations.emplace_back(name, bits_of(arguments, type.params));
      return wabt::Result::Ok;
    };
    imports.push_back(interp::HostFunc::New(state_->store, type, note).ref());
  }
  interp::Trap::Ptr trap;
  state_->instance =
      interp::Instance::Instantiate(state_->store, state_->module.ref(), imports, &trap);
  TERCET_CHECK(state_->instance);
}

Oracle::~Oracle() = default;

std::vector<Observation> Oracle::invoke(const std::string& name,
                                        const std::vector<uint64_t>& arguments) {
  const interp::Func::Ptr function = state_->exported<interp::Func>(name);
  interp::Values values, results;
  for (const uint64_t bits : arguments) values.push_back(interp::Value::Make(bits));
  interp::Trap::Ptr trap;
  if (wabt::Succeeded(function->Call(state_->store, values, results, &trap))) {
    state_->observations.push_back({"return", bits_of(results, function->type().results)});
  } else {
    state_->observations.push_back({"trap", {}});
  }
  return std::exchange(state_->observations, {});
}

uint64_t Oracle::global(const std::string& name) {
  return state_->exported<interp::Global>(name)->Get().Get<uint64_t>();
}

std::string Oracle::memory(const std::string& name) {
  const interp::Memory::Ptr memory = state_->exported<interp::Memory>(name);
  return {reinterpret_cast<const char*>(memory->UnsafeData()), memory->ByteSize()};
}

}  // namespace tercet::wasm::differential
