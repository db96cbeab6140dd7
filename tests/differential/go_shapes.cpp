#include "go_shapes.h"

#include <fmt/format.h>

#include <random>
#include <string>

#include "wasm_kit/text.h"

namespace tercet::wasm::differential {
namespace {

using fmt::format;
using std::string;

constexpr unsigned kFunctions = 5;
constexpr unsigned kPlaces = 6;

// In each function, local 0 says where to go, 1 is the stack pointer, and the rest are variables.
class Writer {
 public:
  explicit Writer(uint64_t seed) : random_(seed) {}

  string module() {
    string text = R"((memory (export "memory") 1) (type $go (func (param i32) (result i32)))
      (global $sp (mut i32) (i32.const 0)) (global $ration (mut i32) (i32.const 0))
      (func (export "hangLimitInitializer")
        (global.set $sp (i32.const 32768)) (global.set $ration (i32.const 60)))
      (func $f0 (type $go) (i32.const 0)) (table funcref (elem $f0)))";
    // The first makes the module large, so that Go's idioms are fused. The second puts the rest
    // beyond the code that is taken to be cached, where jumps take other forms.
    text += "(func unreachable" + times(15'000, [] { return "f64.const 0 drop"; }) + ")";
    if (below(8) == 0) text += "(func" + times(17'000, [] { return "memory.size drop"; }) + ")";
    for (function_ = 1; function_ < kFunctions; ++function_) text += function();
    return text;
  }

 private:
  unsigned below(unsigned bound) { return random_() % bound; }
  string any(std::initializer_list<string> choices) {
    return choices.begin()[below(choices.size())];
  }
  template <class Write>
  static string times(unsigned count, Write write) {
    string text;
    for (; count > 0; --count) (text += ' ') += write();
    return text + ' ';
  }

  string function() {
    const auto place = [&] {
      return "end" + times(1 + below(8), [&] { return statement(); }) + R"(
        (global.set $ration (i32.sub (global.get $ration) (i32.const 1)))
        (br_if $unwind (i32.lt_s (global.get $ration) (i32.const 0))))" +
             times(below(3), [&] { return jump(); });
    };
    return format(R"((func $f{0} (export "f{0}") (type $go) (local i32 i64 i64 i64)
        global.get $sp local.set 1 block $unwind loop $table {1} local.get 0 br_table {2} {3}
        {4} i32.const 0 return end end i32.const 1))",
                  function_, times(kPlaces, [] { return "block"; }),
                  times(kPlaces + 1, [&] { return std::to_string(below(kPlaces)); }),
                  times(kPlaces, place), move_stack(8));
  }

  string variable() { return std::to_string(2 + below(3)); }
  string constant() {
    return "i64.const " + any({"0", "1", "8", "255", "-1", "0x100000010", "0x7fffffff00000100"});
  }
  // Nearly always within the memory once it is wrapped, and often not before.
  string pointer() {
    const string masked = format("local.get {} i64.const 0x7fff00007ff8 i64.and", variable());
    return any({"local.get 1", "local.get 1", masked + " i32.wrap_i64",
                format("local.get 1 i64.extend_i32_u {} i64.add i32.wrap_i64", constant())});
  }

  string value(unsigned depth = 2) {
    switch (below(depth == 0 ? 3 : 7)) {
      case 0:
        return "local.get " + variable();
      case 1:
        return constant();
      case 2:
        return format("{} i64.{} offset={}", pointer(),
                      any({"load", "load", "load8_u", "load32_u"}), 8 * below(4));
      case 3:
        return condition(depth - 1) + " i64.extend_i32_u";
      case 4:
        return value(depth - 1) + " i32.wrap_i64 " + any({"i64.extend_i32_u", "i64.extend_i32_s"});
      case 5:
        return format("{} i32.wrap_i64 {} i32.wrap_i64 {} select i64.extend_i32_u",
                      value(depth - 1), value(depth - 1), condition(depth - 1));
      default:
        return format("{} {} i64.{}", value(depth - 1), value(0),
                      any({"add", "add", "and", "xor"}));
    }
  }

  string condition(unsigned depth = 1) {
    const string test = any({"i64.eqz", "i32.wrap_i64",
                             value(0) + any({" i64.eq", " i64.lt_u", " i64.lt_s", " i64.le_u"})});
    return value(depth) + " " + test + any({"", " i32.eqz"});
  }

  static string move_stack(int bytes) {
    return format("local.get 1 i32.const {} i32.add local.tee 1 global.set $sp", bytes);
  }
  string call() {
    const string callee =
        any({format("call $f{}", below(function_)), format("call $f{}", below(function_)),
             "i32.const 0 call_indirect (type $go)"});
    return format(
        "{} local.get 1 i64.const 427622400 i64.store i32.const 0 {}"
        " global.get $sp local.set 1 br_if $unwind",
        move_stack(-8), callee);
  }

  string statement() {
    switch (below(8)) {
      case 0:
        return call();
      case 1:
        return format("{} i64.eqz if {} end", value(1), call());
      case 2:
        return format("local.get 1 {} i32.load i32.le_u if {} end", pointer(), call());
      case 3:  // The variable changes while its old value waits to be wrapped.
        return format("local.get 1 local.get {0} i32.wrap_i64 {1} local.set {0} i32.store",
                      variable(), value());
      case 4:
      case 5:
        return value() + " local.set " + variable();
      default:
        return format("{} {} i64.{} offset={}", pointer(), value(), any({"store", "store8"}),
                      8 * below(4));
    }
  }

  // In the last, another way joins between the setting of the local and the branch.
  string jump() {
    const string set = format("i32.const {} local.set 0", below(kPlaces + 2));
    return any({format("{} if {} br $table end", condition(), set),
                format("{} if {} br $table end", condition(), set), set + " br $table",
                format("{} if {} end br $table", condition(), set)});
  }

  std::mt19937_64 random_;
  unsigned function_ = 0;
};

}  // namespace

Bytes program_shaped_like_gos(uint64_t seed) { return kit::assemble(Writer(seed).module()); }

}  // namespace tercet::wasm::differential
