#include "world.h"

#include <algorithm>
#include <limits>

#include "guest/binary/limits.h"

namespace tercet::wasm::spec {
namespace {

// Member number n's references start at (n + 1) * kStride.
constexpr Reference kStride = 2 * limits::kDeclarations;

bool satisfies(size_t size, std::optional<uint32_t> maximum, const Extent& wanted) {
  return size >= wanted.initial && (!wanted.maximum || (maximum && *maximum <= *wanted.maximum));
}

}  // namespace

Result<Member*> World::add(const Module& module) {
  Member& member = members_.emplace_back(Member{module});
  Linkage linkage{.first_reference = static_cast<Reference>(members_.size() * kStride)};
  for (const Import& import : module.imports()) TERCET_TRY(link(import, member, linkage));
  if (!member.memory) {
    member.memory_maximum = module.memory() ? module.memory()->maximum : 0;
    const size_t capacity = member.memory_maximum.value_or(1 << 16) * kWasmPageSize;
    member.memory = memory::PagedMemory::reserve(capacity, 0, memory::PageHasher("")).value();
  }

  member.instance = linkage.instantiate(module, *member.memory).value();
  member.offer = Linkage::offered_by(*member.instance);
  TERCET_TRY(Linkage::initialize(*member.instance));
  if (const auto start = module.start_function())
    TERCET_TRY(call(member.offer.functions[*start], {}));
  return &member;
}

Result<> World::link(const Import& import, Member& importer, Linkage& linkage) const {
  const auto found = published_.find(import.module);
  if (found == published_.end()) return fail("unknown import");
  const Member& exporter = *found->second;
  const auto item = std::ranges::find(exporter.module.exports(), import.name, &Export::name);
  if (item == exporter.module.exports().end()) return fail("unknown import");
  if (item->kind != import.kind) return fail("incompatible import type");

  const Module& wanted = importer.module;
  const Module& offered = exporter.module;
  bool matches = false;
  switch (import.kind) {
    case ExternalKind::kFunction:
      linkage.functions.push_back(exporter.offer.functions[item->index]);
      matches = offered.signature(item->index) == wanted.signature(import.index);
      break;
    case ExternalKind::kTable:
      linkage.tables.push_back(exporter.offer.tables[item->index]);
      matches =
          offered.table(item->index).element == wanted.table(import.index).element &&
          satisfies(linkage.tables.back()->entries.size(),
                    offered.table(item->index).extent.maximum, wanted.table(import.index).extent);
      break;
    case ExternalKind::kMemory:
      importer.memory = exporter.memory;
      importer.memory_maximum = exporter.memory_maximum;
      matches = satisfies(exporter.memory->size() / kWasmPageSize, exporter.memory_maximum,
                          *wanted.memory());
      break;
    case ExternalKind::kGlobal:
      linkage.globals.push_back(exporter.offer.globals[item->index]);
      matches = offered.global(item->index) == wanted.global(import.index);
      break;
  }
  if (!matches) return fail("incompatible import type");
  return {};
}

Result<std::vector<Value>> World::call(Reference function, std::vector<Value> arguments) {
  Member& member = members_.at(function / kStride - 1);
  Instance& instance = *member.instance;
  instance.begin_call(function % kStride, arguments);

  Stop stop;
  while ((stop = instance.run(std::numeric_limits<uint64_t>::max())) == Stop::kHostCall) {
    const auto [number, values] = instance.host_call();
    const Reference callee = number < kStride ? member.offer.functions[number] : number;
    const Module& owner = members_.at(callee / kStride - 1).module;
    if (owner.signature(callee % kStride) != Linkage::expected_signature(instance)) {
      return fail("{}", to_string(Trap::kSignatureMismatch));
    }
    const auto results = call(callee, {values.begin(), values.end()});
    TERCET_TRY(results);
    instance.finish_host_call(*results);
  }
  if (stop == Stop::kTrapped) return fail("{}", to_string(instance.trap()));
  return std::vector<Value>(instance.results().begin(), instance.results().end());
}

}  // namespace tercet::wasm::spec
