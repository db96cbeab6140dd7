#include <random>

#include "guest/json/scanner.h"
#include "programs.h"
#include "support/crypto_caller.h"

namespace tercet::benchmark {
namespace {

// An array of these in a random order, which defeats the processor's prediction of branches.
Bytes json_array_of(const std::vector<Bytes>& elements, size_t size) {
  std::minstd_rand random(size);
  Bytes text = "[0";
  for (Bytes next; text.size() + next.size() < size;
       next = ',' + elements[random() % elements.size()]) {
    text += next;
  }
  return text + ']';
}

}  // namespace

std::vector<SlowProgram> json_programs() {
  const std::pair<const char*, std::vector<Bytes>> mixtures[] = {
      {"digits", {"1"}},
      {"short values", {"1", "[]", "{}", R"("")", "-0", "[1]", R"({"":1})", "0.5", "true"}},
      {"floats", {"1e-320", "9007199254740993.0", "1.7976931348623157e308", "5e-324", "1e23"}},
      {"escapes", {R"("\n")", R"("\u00e9")", R"("é")", R"("a\"\ud83d\ude00")", R"("\\a\t")"}},
      {"nests", {Bytes(120, '[') + Bytes(120, ']'), Bytes(70, '[') + Bytes(70, ']')}},
      {"prose", {'"' + Bytes(200, 'a') + "é\"", '"' + Bytes(200, '1') + '"'}},
  };
  std::vector<SlowProgram> all;
  // With no room for the result, a call does not pay for writing it.
  const auto add = [&](const std::string& name, const Bytes& text) {
    all.push_back({"json " + name, [=] {
                     return crypto::caller_of("json_scan", {text, 0, 0}, /*repeats=*/true);
                   }});
  };
  add("of one digit", "1");
  for (const auto& [name, elements] : mixtures) {
    for (const size_t size : {size_t{500}, guest::kMaxScannedJson}) {
      add(fmt::format("{} {}", name, size), json_array_of(elements, size));
    }
    const Bytes too_deep = Bytes(200, '[') + Bytes(201, ']');
    add(fmt::format("{} declined", name), '[' + json_array_of(elements, 250'000) + ',' + too_deep);
  }
  return all;
}

}  // namespace tercet::benchmark
