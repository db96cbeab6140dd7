#include "programs.h"

#include <fmt/core.h>

#include <random>

namespace tercet::benchmark {
namespace {

using std::string;
using Programs = std::vector<SlowProgram>;

struct Parts {
  string loop;
  string prepare;
  string declarations;
};

string module_of(const Parts& parts) {
  return fmt::format(R"(
    (import "tercet" "wait" (func $wait (param i64) (result i32)))
    (import "tercet" "now" (func $now (result i64)))
    (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "clock_time_get" (func $time (param i32 i64 i32) (result i32)))
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 2048) (type $void (func)) {}
    (func (export "_start") (local $p i32) (local $i i32) (local $x i64) (local $f f64)
      {} (drop (call $wait (i64.const 0))) (loop $again {} (br $again))))",
                     parts.declarations, parts.prepare, parts.loop);
}

template <class Piece>
string join(int count, Piece piece) {
  string text;
  for (int i = 0; i < count; ++i) text += piece(i) + " ";
  return text;
}

string repeat(int count, const string& text) {
  return join(count, [&](int) { return text; });
}

SlowProgram program(string name, Parts parts) {
  return {std::move(name), [parts = std::move(parts)] { return module_of(parts); }};
}

// Leaves that many random bits on the stack.
string random_bits(int bits) {
  return fmt::format(R"((i32.wrap_i64 (i64.shr_u (local.tee $x (i64.add (i64.const 1)
    (i64.mul (local.get $x) (i64.const 6364136223846793005)))) (i64.const {}))))",
                     64 - bits);
}

// Each load gives the next one's address. They visit 2^bits places in random order, `stride` bytes
// apart, and `run` consecutive cache lines at each.
Parts chase(int bits, int stride, int run = 1) {
  const auto place = [&] {
    const string index = "(local.get $i)";
    return fmt::format("(i32.mul (i32.const {}) (i32.xor {} (i32.shr_u {} (i32.const {}))))",
                       stride, index, index, bits / 2);
  };
  const string within_run = repeat(
      run - 1, "(i32.store (local.get $p) (local.tee $p (i32.add (local.get $p) (i32.const 64))))");
  return {.loop = "local.get $p " + repeat(64, "i32.load") + "local.set $p",
          .prepare = fmt::format(
              R"((loop $link {}
                   (local.set $i (i32.and (i32.const {})
                     (i32.add (i32.mul (local.get $i) (i32.const 1664525)) (i32.const 1013904223))))
                   (i32.store (local.get $p) (local.tee $p {}))
                   (br_if $link (local.get $i))))",
              within_run, (1 << bits) - 1, place())};
}

void add_memory(Programs& all) {
  const string fill = "(memory.fill (i32.const 0) (i32.const 1) (i32.const 0x8000000))";
  const auto sweep = [](int stride) {
    return fmt::format(R"((local.tee $p (i32.and (i32.const 0x7ffffff)
                            (i32.add (local.get $p) (i32.const {})))))",
                       stride);
  };
  all.insert(
      all.end(),
      {program("chase 128 MiB", chase(21, 64)),
       program("chase 8 MiB", chase(17, 64)),
       program("chase 4 MiB", chase(16, 64)),
       program("chase 1 MiB", chase(14, 64)),
       program("chase 256 KiB", chase(12, 64)),
       program("chase 16 KiB", chase(8, 64)),
       program("chase lines that share entries", chase(8, 8060 * 64)),  // Of the model's filter.
       program("chase 512 KiB", chase(13, 64)),
       program("chase 512 pages", chase(9, 4096 + 64)),
       program("chase 1024 pages", chase(10, 4096 + 64)),
       program("chase 4096 pages", chase(12, 4096 + 64)),
       program("chase runs of 2 lines", chase(19, 256, 2)),
       program("chase runs of 4 lines", chase(18, 512, 4)),
       program("chase runs of 16 lines", chase(16, 2048, 16)),
       program("chase runs of 64 lines", chase(14, 8192, 64)),
       program("random stores", {"(i32.store8 " + random_bits(27) + " (local.get $i))", fill}),
       program("read every line", {"(drop (i32.load " + sweep(64) + "))", fill}),
       program("write fresh pages", {"(i32.store " + sweep(4096) + " (i32.const 1))"}),
       program("fill 128 MiB", {fill}),
       program("copy 64 MiB",
               {"(memory.copy (i32.const 0) (i32.const 0x4000000) (i32.const 0x4000000))", fill}),
       program("small random copies",
               {fmt::format("(memory.copy {0} {0} (i32.const 7))", random_bits(26)), fill})});
}

void add_arithmetic(Programs& all) {
  const auto chain = [](const string& start, const string& link) {
    return Parts{start + " " + repeat(200, link) + "drop"};
  };
  all.insert(all.end(),
             {program("add", chain("local.get $i", "i32.const 1 i32.add")),
              program("i64.div", chain("i64.const -1", "i64.const 1 i64.div_u")),
              program("f64.add", chain("f64.const 1", "f64.const 1 f64.add")),
              program("f64.div", chain("f64.const 1", "f64.const 1.0001 f64.div")),
              program("f64.sqrt", chain("f64.const 3", "f64.sqrt")),
              program("f64.nearest", chain("f64.const 3.3", "f64.nearest")),
              program("denormals", chain("f64.const 1e-310", "f64.const 1.0001 f64.mul")),
              program("conversions", chain("f64.const 3", "i64.trunc_f64_u f64.convert_i64_u"))});
}

// Takes one of 2^bits ways, by a table of that many entries.
Parts random_switch(int bits) {
  constexpr int kWays = 16;
  const string table = join(1 << bits, [](int i) { return std::to_string(i % kWays); });
  return {repeat(kWays, "block") + random_bits(bits) + " br_table " + table +
          repeat(kWays, "end (local.set $i (i32.const 1)) br $again")};
}

// Calls one of 2^bits functions.
Parts random_call(int bits, const string& body) {
  const int count = 1 << bits;
  return {
      .loop = "(call_indirect (type $void) " + random_bits(bits) + ")",
      .declarations =
          join(count, [&](int i) { return fmt::format("(func $f{} (local i32) {})", i, body); }) +
          "(table funcref (elem " + join(count, [](int i) { return fmt::format("$f{}", i); }) +
          "))"};
}

void add_control(Programs& all) {
  const string coin_tosses = join(24, [](int i) {
    return fmt::format(
        "(if (i32.and (local.get $p) (i32.const {})) (then (local.set $i (i32.const 1))))", 1 << i);
  });
  const string many = repeat(64, "i64");
  all.insert(
      all.end(),
      {program("random br_if", {"(local.set $p " + random_bits(24) + ")" + coin_tosses}),
       program("random br_table", random_switch(4)),
       program("random call_indirect", random_call(4, "")),
       program("empty calls", {.loop = repeat(100, "call $f"), .declarations = "(func $f)"}),
       program("deep calls",
               {.loop = "(call $f (i32.const 16000))",
                .declarations = R"((func $f (param i32) (local i64 i64 i64 i64 i64 i64 i64)
                  (if (local.get 0) (then (call $f (i32.sub (local.get 0) (i32.const 1)))))))"}),
       program("many locals", {.loop = "call $f",
                               .declarations = "(func $f (local " + repeat(50'000, "i64") + "))"}),
       program("many results",
               {.loop = repeat(64, "i64.const 0") + repeat(200, "call $f") + repeat(64, "drop"),
                .declarations = fmt::format("(func $f (param {0}) (result {0}) {1})", many,
                                            repeat(64, "local.get 0"))}),
       program(
           "table.init",
           {.loop = "(table.init $e (i32.const 0) (i32.const 0) (i32.const 100000))",
            .declarations = "(table 100000 funcref) (elem $e func " + repeat(100'000, "0") + ")"}),
       program("table.grow", {.loop = "ref.null func i32.const 0 table.grow 0 drop",
                              .declarations = repeat(32, "(table 1 funcref)")}),
       program("memory.grow", {"i32.const 0 " + repeat(200, "memory.grow") + "drop"})});
}

// Each function calls one that lies far from it, in 45 MiB of translated code.
Parts scattered_calls() {
  constexpr int kFunctions = 1 << 16, kChains = 8;
  const auto name = [](uint32_t i) {
    const uint32_t mixed = i * 40503 % kFunctions;
    return (mixed ^ mixed >> 8) * 25033 % kFunctions;
  };
  std::vector<string> calls(kFunctions);
  for (int i = 0; i + kChains < kFunctions; ++i) {
    calls[name(i)] = fmt::format("call $f{}", name(i + kChains));
  }
  const string padding = "(if (local.get 0) (then " + repeat(20, "memory.size drop") + "))";
  return {.loop = join(kChains, [&](int i) { return fmt::format("call $f{}", name(i)); }),
          .declarations = join(kFunctions, [&](int i) {
            return fmt::format("(func $f{} (local i32) {} {})", i, calls[i], padding);
          })};
}

// Jumps among a thousand places in each of many functions, as Go's compiler would write it.
Parts scattered_gotos() {
  constexpr int kFunctions = 64, kPlaces = 1 << 10;
  const string padding = "(if (local.get 1) (then " + repeat(12, "memory.size drop") + "))";
  const auto place = [&](int i) {
    const int next = (i * 613 + 377) % kPlaces;
    const string leave = fmt::format("i32.const {} local.set 0 br $table", next);
    return fmt::format("end block local.get 1 br_if 0 {} end {}", next ? leave : "return", padding);
  };
  const string body = "loop $table " + repeat(kPlaces, "block") + "local.get 0 br_table " +
                      join(kPlaces, [](int i) { return std::to_string(i); }) +
                      join(kPlaces, place) + "end";
  return {.loop = join(kFunctions, [](int i) { return fmt::format("call $f{}", i); }),
          .declarations = join(kFunctions, [&](int i) {
            return fmt::format("(func $f{} (local i32 i32) {})", i, body);
          })};
}

// These are long, so they are written only when they are wanted.
void add_large_code(Programs& all) {
  const auto shuffled = [](int count, std::vector<string> choices) {
    std::minstd_rand random;
    return "local.get $i " + join(count, [&](int) { return choices[random() % choices.size()]; }) +
           "local.set $i";
  };
  const auto add = [&](string name, std::function<Parts()> parts) {
    all.push_back({std::move(name), [parts = std::move(parts)] { return module_of(parts()); }});
  };
  for (const int count : {20'000, 1'000'000}) {
    add(fmt::format("{} shuffled unary", count), [=] {
      return Parts{shuffled(
          count, {"i32.eqz", "i32.extend8_s", "i32.extend16_s", "i64.extend_i32_s i32.wrap_i64"})};
    });
    add(fmt::format("{} shuffled binary", count), [=] {
      std::vector<string> choices;
      for (const char* name : {"rotr", "shr_s", "lt_s", "ge_u", "le_s", "ne", "or", "rotl"}) {
        choices.push_back(fmt::format("i32.const 3 i32.{}", name));
      }
      return Parts{shuffled(count, choices)};
    });
  }
  add("100000 shuffled idioms", [=] {
    const string variable = "local.get $p i64.load", argument = "local.get $p i32.const 8 i32.add";
    const string result = argument + " i64.load", field = variable + " i32.wrap_i64 i64.load";
    std::vector<string> choices{"local.get $p local.set $i", "local.get $p local.get $x i64.store",
                                argument + " local.set $i", argument + " local.get $x i64.store8",
                                argument + " i64.const 0 i64.store"};
    for (const string& value : {variable, result, field}) {
      choices.push_back(value + " local.set $x");
      choices.push_back("local.get $p " + value + " i64.store");
    }
    return Parts{shuffled(100'000, choices)};
  });
  add("chains of scattered gotos", scattered_gotos);
  add("65536 scattered functions", [] {
    return random_call(16, "(if (local.get 0) (then " + repeat(12, "memory.size drop") + "))");
  });
  add("chains of scattered calls", scattered_calls);
  add("br_table of a million", [] { return random_switch(20); });
}

void add_host_calls(Programs& all) {
  const string scattered_vectors = R"((loop $vectors
      (i32.store (local.get $i) )" +
                                   random_bits(27) + R"()
      (i32.store offset=4 (local.get $i) (i32.const 1))
      (br_if $vectors (i32.lt_u (local.tee $i (i32.add (local.get $i) (i32.const 8)))
                                (i32.const 0x4000000)))))";
  all.insert(
      all.end(),
      {program("now", {"(drop (call $now))"}),
       program("wait", {"(drop (call $wait (i64.const 0)))"}),
       program("scattered clock_time_get",
               {"(drop (call $time (i32.const 1) (i64.const 0) " + random_bits(26) + "))"}),
       program("random_get of 1", {"(drop (call $random (i32.const 0) (i32.const 1)))"}),
       program("random_get of 1 MiB", {"(drop (call $random (i32.const 0) (i32.const 0x100000)))"}),
       program(
           "poll_oneoff",
           {"(drop (call $poll (i32.const 0) (i32.const 8192) (i32.const 64) (i32.const 4096)))"}),
       program("scattered fd_write",
               {"(drop (call $write (i32.const 1) (i32.shl " + random_bits(13) +
                    " (i32.const 13)) (i32.const 1024) (i32.const 0x7fffff0)))",
                scattered_vectors})});
}

}  // namespace

std::vector<SlowProgram> slow_programs() {
  Programs all;
  add_memory(all);
  add_arithmetic(all);
  add_control(all);
  add_large_code(all);
  add_host_calls(all);
  for (SlowProgram& each : crypto_programs()) all.push_back(std::move(each));
  for (SlowProgram& each : json_programs()) all.push_back(std::move(each));
  return all;
}

}  // namespace tercet::benchmark
