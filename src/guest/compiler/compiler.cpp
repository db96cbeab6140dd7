// Lays out an image, and writes the steps that move values or control.
//
// Compiled code never stops by itself. Before each jump, call or return it checks that fuel is
// left, and otherwise hands that step to the interpreter. Frames are the interpreter's own, so
// either engine can go on from any safe point.
#include "guest/compiler/compiler.h"

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "guest/binary/definition.h"
#include "guest/compiler/templates.h"
#include "guest/translator/catalog.h"
#include "guest/wasm/call_steps.h"

namespace tercet::wasm::compiler {
namespace {

class ImageWriter {
 public:
  ImageWriter(const Definition& module, std::span<char> buffer)
      : code_(module.code),
        least_memory_(module.memory.value_or(Extent{}).initial * kWasmPageSize),
        imported_globals_(std::ranges::count(module.imports, ExternalKind::kGlobal, &Import::kind)),
        out_(buffer),
        points_(out_.new_target(code_.safe_points.size())),
        functions_(out_.new_target(code_.prologues.size())),
        refuse_call_(out_.new_target()) {}

  // Returns its size.
  size_t write() {
    write_header();
    for (size_t function = 0; function < code_.prologues.size(); ++function)
      write_function(function);
    write_rare_code();
    out_.finish();
    out_.rewrite(offsetof(ImageHeader, size), out_.getSize(), sizeof(ImageHeader::size));
    return out_.getSize();
  }

 private:
  using Target = CodeWriter::Target;
  using Kind = StepForm::Kind;

  // How far the writing has come.
  struct Cursor {
    uint32_t cell = 0;
    uint32_t safe_point = 0;  // The first that has no code yet.
    Slot locals = 0;
    bool is_reachable = true;  // From the code that was written last.
    bool is_on_detour = false;
  };
  // What a Guard skips, or the rest of an EntryTable.
  struct Detour {
    Target entry;
    Cursor from;
    int32_t position;
  };

  static Target nth(Target first, size_t index) {
    return static_cast<Target>(static_cast<size_t>(first) + index);
  }
  Target target_of(uint32_t safe_point) const { return nth(points_, safe_point); }
  const Edge& edge(size_t index = 0) const {
    return out_.cell()[(out_.form().has_wide_constant() ? 2 : 1) + index].edge;
  }
  // Of the next step, or the end of the code.
  uint32_t next_cell() const {
    uint32_t cell = at_.cell + 1;
    while (cell < code_.cells.size() && code_.spans[cell] == 0) ++cell;
    return cell;
  }
  bool has_safe_point_at(uint32_t cell) const {
    return at_.safe_point < code_.safe_points.size() &&
           code_.safe_points[at_.safe_point].cell == cell;
  }

  void write_header() {
    const Target enter = out_.new_target();
    out_.dd(code_.cells.size());
    out_.dd(code_.safe_points.size());
    out_.dd(0);
    out_.write_offset(enter);
    for (size_t point = 0; point < code_.safe_points.size(); ++point)
      out_.write_offset(target_of(point));
    function_table_ = out_.getSize();
    for (size_t function = 0; function < code_.prologues.size(); ++function) {
      out_.dd(code_.cells[code_.prologues[function]].prologue.signature);
      out_.write_offset(nth(functions_, function));
    }
    out_.bind(enter);
    write_enter(out_);
    write_trampolines(out_);
    out_.bind(refuse_call_);
    out_.call_target(out_.trampoline(Helper::kRefuseCall));
    out_.int3();
  }

  void write_function(size_t function) {
    constexpr size_t kAlignment = 32;
    const uint32_t first = code_.prologues[function];
    const Prologue& prologue = code_.cells[first].prologue;
    while (out_.getSize() % kAlignment != 0) out_.int3();
    out_.bind(nth(functions_, function));
    out_.lea(rcx, slot(prologue.frame_size));
    out_.cmp(rcx, qword[TERCET_CONTEXT(stack_end)]);
    out_.jump_if(&CodeWriter::ja, refuse_call_);
    out_.cmp(rsp, qword[TERCET_CONTEXT(native_stack_limit)]);
    out_.jump_if(&CodeWriter::jb, refuse_call_);
    clear_locals(prologue);

    at_ = {first + 1, prologue.safe_point, prologue.locals};
    out_.assume_position(0);
    const bool is_last = function + 1 == code_.prologues.size();
    const size_t end = is_last ? code_.cells.size() : code_.prologues[function + 1];
    while (at_.cell < end) write_next();
  }

  // It may clear one slot more, which Machine::kStackSlack allows.
  void clear_locals(const Prologue& prologue) {
    constexpr int kMostUnrolled = 64;
    if (prologue.locals - prologue.parameters > kMostUnrolled) {
      out_.lea(rdi, slot(prologue.parameters));
      out_.mov(ecx, prologue.locals - prologue.parameters);
      out_.xor_(eax, eax);
      out_.rep();
      return out_.stosq();
    }
    if (prologue.locals > prologue.parameters) out_.xorps(xmm0, xmm0);
    for (uint32_t local = prologue.parameters; local < prologue.locals; local += 2)
      out_.movups(ptr[slot(local).getRegExp()], xmm0);
  }

  void write_next() {
    if (has_safe_point_at(at_.cell)) return write_safe_point(at_.safe_point++);
    out_.set_step(&code_.cells[at_.cell], at_.cell);
    if (out_.form().kind == Kind::kGuard && !at_.is_on_detour) return write_guard();
    write_step();
    at_.cell = next_cell();
  }

  void write_safe_point(uint32_t point) {
    const int32_t position = code_.safe_points[point].position;
    if (std::exchange(at_.is_reachable, true)) {
      out_.advance_to(position);
    } else {
      out_.assume_position(position);
      if (const auto far = far_entries_.find(point); far != far_entries_.end()) {
        out_.bind(far->second);
        write_arrival(point);
      }
    }
    out_.bind(target_of(point));
  }

  void write_step() {
    const StepForm& form = out_.form();
    const Step& step = out_.step();
    // clang-format off
    switch (form.kind) {
      case Kind::kCopy:         out_.read(rax, form.right, step.right); break;
      case Kind::kWideConstant: out_.mov(rax, out_.cell()[1].constant); break;
      case Kind::kUnary:        write_unary(out_); break;
      case Kind::kBinary:       write_binary(out_); break;
      case Kind::kSelect:       write_select(); break;
      case Kind::kGetGlobal:    write_global(); break;
      case Kind::kLoad:         write_load(out_, least_memory_); break;
      case Kind::kSetGlobal:    return write_global();
      case Kind::kStore:        return write_store(out_, least_memory_);
      case Kind::kFetchCode:    return write_fetch(step.right, Helper::kFetchCode);
      case Kind::kJump:         spend_fuel(); return follow(edge());
      case Kind::kGuard:
      case Kind::kBranch:       return branch_if(form.opcode, target_of(edge().safe_point));
      case Kind::kBranchTable:  spend_fuel(); return write_table();
      case Kind::kEntryTable:   return write_entry_table();
      case Kind::kCallDirect:
      case Kind::kCallIndirect: return write_call();
      case Kind::kReturn:       return write_return();
      case Kind::kBulk:         spend_fuel(); return out_.always_delegate(Helper::kBulk);
      case Kind::kStop:         at_.is_reachable = false; return out_.jump(out_.hand_over());
      case Kind::kOther:        return out_.always_delegate();
    }
    // clang-format on
    if (!is_result_consumed()) out_.mov(slot(step.target), rax);
  }

  // An operand is used once. If the next step takes it from `last`, nothing reads its slot.
  bool is_result_consumed() const {
    const uint32_t next = next_cell();
    return out_.step().target >= at_.locals && !has_safe_point_at(next) &&
           form_of(code_.cells[next].step.handler).reads_last();
  }

  void write_select() {
    const Step& step = out_.step();
    out_.with_operand(out_.form().left, step.left, false,
                      [&](const Xbyak::Operand& condition) { out_.cmp(condition, 0); });
    out_.mov(rax, slot(step.right >> 16));
    out_.cmovne(rax, slot(step.right & 0xffff));
  }

  void write_global() {
    const Step& step = out_.step();
    if (step.right < imported_globals_) return out_.always_delegate();
    const Xbyak::Address global =
        qword[kGlobals + (step.right - imported_globals_) * sizeof(Value)];
    if (out_.form().kind == Kind::kGetGlobal) return out_.mov(rax, global);
    const Xbyak::Reg64 value = out_.form().left == Source::kLast ? rax : rcx;
    out_.read(value, out_.form().left, step.left);
    out_.mov(global, value);
  }

  // Afterwards the fuel register is right for the other end of any of this step's edges too.
  void spend_fuel() { out_.spend_fuel_to(edge().cost + edge().position); }

  void write_fetch(uint32_t offset, Helper helper, uint32_t detail = 0) {
    const Target back = out_.new_target();
    const uint32_t line = CacheModel::of_code(offset) / CacheModel::kLineSize;
    out_.cmp(byte[kMarks + CacheModel::mark_of(line)], kNoMark);
    out_.jump_if(&CodeWriter::je, out_.call_helper(helper, detail, back, line));
    out_.bind(back);
  }

  void write_arrival(uint32_t point) {
    write_fetch(code_.safe_points[point].cell * sizeof(Cell), Helper::kArrive, point);
  }

  void follow(const Edge& taken) {
    if (out_.form().is_far) write_arrival(taken.safe_point);
    out_.assume_position(taken.position);
    at_.is_reachable = taken.safe_point == at_.safe_point && has_safe_point_at(next_cell());
    if (!at_.is_reachable) out_.jump(target_of(taken.safe_point));
  }

  void branch_if(wabt::Opcode comparison, Target target) {
    spend_fuel();
    write_comparison(out_);
    out_.jump_if(comparison_of(comparison).value().jump, target);
  }

  void write_guard() {
    const Target rare = out_.new_target();
    branch_if(catalog::negated(out_.form().opcode).value(), rare);
    detours_.push_back({rare, at_, out_.position()});
    at_.safe_point = edge().safe_point;
    at_.cell = code_.safe_points[at_.safe_point].cell;
    out_.assume_position(edge().position);
  }

  void write_entry_table() {
    spend_fuel();
    detours_.push_back({out_.new_target(), at_, out_.position()});
    out_.cmp(slot(out_.step().left, false), 0);
    out_.jump_if(&CodeWriter::jne, detours_.back().entry);
    follow(edge());
  }

  // The index is clamped without a branch, so not even a misprediction reads past the table.
  void write_table() {
    out_.read(ecx, out_.form().left, out_.step().left);
    out_.mov(edx, out_.step().right);
    out_.cmp(ecx, edx);
    out_.cmova(ecx, edx);
    auto& [table, targets] = tables_.emplace_back(out_.new_target(), std::vector<Target>());
    out_.jump_by_table(table);
    for (size_t index = 0; index <= out_.step().right; ++index) {
      const uint32_t point = edge(index).safe_point;
      targets.push_back(out_.form().is_far ? far_entry_of(point) : target_of(point));
    }
    at_.is_reachable = false;
  }

  Target far_entry_of(uint32_t point) {
    const auto [entry, is_new] = far_entries_.try_emplace(point);
    if (is_new) {
      entry->second = out_.new_target();
      far_points_.push_back(point);
    }
    return entry->second;
  }

  // Hands over unless ecx is below the limit. It is also made zero then, against speculation.
  void check_index(const auto& limit) {
    out_.cmp(ecx, limit);
    out_.jump_if(&CodeWriter::jae, out_.hand_over());
    out_.sbb(edx, edx);
    out_.and_(ecx, edx);
  }

  // Leaves its address in rcx.
  void find_indirect_callee() {
    using View = CompiledContext::TableView;
    const Step& step = out_.step();
    const auto table = TERCET_CONTEXT(tables) + steps::CallIndirect::table_of(step) * sizeof(View);
    out_.mov(ecx, slot(step.target, false));
    check_index(dword[table + offsetof(View, size)]);
    out_.mov(rdx, qword[table + offsetof(View, entries)]);
    out_.mov(ecx, dword[rdx + rcx * sizeof(Reference)]);
    out_.sub(ecx, dword[TERCET_CONTEXT(first_reference)]);
    check_index(static_cast<uint32_t>(code_.prologues.size()));
    const auto callee = kImage + rcx * sizeof(CompiledFunction) + function_table_;
    out_.cmp(dword[callee + offsetof(CompiledFunction, signature)],
             steps::CallIndirect::signature_of(step));
    out_.jump_if(&CodeWriter::jne, out_.hand_over());
    out_.mov(ecx, dword[callee + offsetof(CompiledFunction, offset)]);
    out_.add(rcx, kImage);
  }

  void write_call() {
    const uint32_t distance = out_.step().left * sizeof(Value);
    spend_fuel();
    if (out_.form().kind == Kind::kCallIndirect) find_indirect_callee();
    if (distance != 0) out_.add(kFrame, distance);
    out_.push(at_.cell);
    if (out_.form().kind == Kind::kCallIndirect) {
      out_.call(rcx);
    } else {
      const Prologue& callee = steps::destination(out_.cell(), edge())->prologue;
      out_.call_target(nth(functions_, code_.safe_points[callee.safe_point].function));
    }
    out_.pop(rcx);
    if (distance != 0) out_.sub(kFrame, distance);
  }

  void write_return() {
    out_.spend_fuel_to(static_cast<int32_t>(out_.step().right));
    out_.ret();
    at_.is_reachable = false;
  }

  void write_rare_code() {
    while (!detours_.empty()) {
      const Detour detour = detours_.back();
      detours_.pop_back();
      write_detour(detour);
    }
    for (const uint32_t point : far_points_) {
      if (out_.is_bound(far_entries_.at(point))) continue;
      out_.bind(far_entries_.at(point));
      write_arrival(point);
      out_.jump(target_of(point));
    }
    for (const auto& [table, targets] : tables_) {
      out_.bind(table);
      for (const Target target : targets) out_.write_offset(target);
    }
  }

  void write_detour(const Detour& detour) {
    at_ = detour.from;
    at_.is_on_detour = true;
    out_.bind(detour.entry);
    out_.assume_position(detour.position);
    out_.set_step(&code_.cells[at_.cell], at_.cell);
    if (out_.form().kind == Kind::kEntryTable) return write_table();
    const Edge& skip = edge();
    at_.cell = next_cell();
    while (at_.safe_point != skip.safe_point || !has_safe_point_at(at_.cell)) write_next();
    if (!at_.is_reachable) return;
    out_.advance_to(skip.position);
    out_.jump(target_of(skip.safe_point));
  }

  const Code& code_;
  const uint64_t least_memory_;
  const size_t imported_globals_;
  CodeWriter out_;
  const Target points_;
  const Target functions_;
  const Target refuse_call_;
  size_t function_table_ = 0;

  Cursor at_;
  std::vector<Detour> detours_;
  std::vector<std::pair<Target, std::vector<Target>>> tables_;
  // A far table reaches a safe point by way of code that charges for that.
  absl::flat_hash_map<uint32_t, Target> far_entries_;
  std::vector<uint32_t> far_points_;  // Its keys, in a fixed order.
};

}  // namespace

Result<Bytes> compile(const Module& module) {
  // No cell takes more, and what is not written takes no memory.
  constexpr size_t kMostPerCell = 384, kFixedPart = 4096;
  const Code& code = module.definition().code;
  const size_t room = std::min(
      kMaxImageSize, kFixedPart + kMostPerCell * (code.cells.size() + code.safe_points.size()));
  const auto buffer = std::make_unique_for_overwrite<char[]>(room);
  try {
    const size_t size = ImageWriter(module.definition(), {buffer.get(), room}).write();
    return Bytes(buffer.get(), size);
  } catch (const Xbyak::Error& error) {
    return fail("the assembler failed: {}", error.what());
  }
}

}  // namespace tercet::wasm::compiler
