#include "guest/compiler/compiled_runner.h"

#include <sys/mman.h>

#include <cstring>
#include <new>

#include "guest/compiler/step_forms.h"

namespace tercet::wasm::compiler {
namespace {

constexpr size_t kLine = CacheModel::kLineSize;
constexpr size_t kLinesPerPage = kPageSize / kLine;

// The first page ends with the context. Only what is written takes memory: a 64th of the guest's.
constexpr size_t kMappingSize = kPageSize + CacheModel::kMarks;
static_assert(sizeof(CompiledContext) <= kPageSize);

uint8_t* map_marks() {
  void* mapping = mmap(nullptr, kMappingSize, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  madvise(mapping, kMappingSize, MADV_NOHUGEPAGE);
  return static_cast<uint8_t*>(mapping) + kPageSize;
}

template <auto kHelper, size_t kSiteOffset = kJumpSize>
bool with_site(CompiledRunner& runner, const char* const* stack) {
  Site site;
  std::memcpy(&site, *stack + kSiteOffset, sizeof site);
  return (runner.*kHelper)(site, stack);
}

}  // namespace

CompiledRunner::CompiledRunner(Machine& machine, const char* image)
    : machine_(machine),
      marks_(map_marks()),
      context_(*new (marks_ - sizeof(CompiledContext)) CompiledContext{
          // In the order of Helper.
          .helpers = {with_site<&CompiledRunner::hand_over, kBreakpointSize>,
                      [](CompiledRunner& runner, Stack stack) { return runner.refuse_call(stack); },
                      with_site<&CompiledRunner::load>, with_site<&CompiledRunner::store>,
                      with_site<&CompiledRunner::fetch_code>, with_site<&CompiledRunner::arrive>,
                      with_site<&CompiledRunner::interpret>, with_site<&CompiledRunner::run_bulk>},
          .runner = this,
          .image = image,
          .globals = machine.own_globals.data(),
          .first_reference = machine.first_reference}) {
  machine_.cache.keep_marks_in(marks_);
}

CompiledRunner::~CompiledRunner() {
  machine_.cache.keep_marks_in(nullptr);
  munmap(marks_ - kPageSize, kMappingSize);
}

void CompiledRunner::resume(int64_t fuel) {
  memory::PagedMemory& memory = machine_.memory;
  TERCET_CHECK(memory.size() <= memory.index_mask() + 1);
  // A mark vouches for its line's bounds.
  if (memory.size() < machine_.memory_size) [[unlikely]]
    TERCET_CHECK(madvise(marks_, CacheModel::kMarks, MADV_DONTNEED) == 0);
  machine_.memory_size = memory.size();
  if (std::exchange(closings_, memory.closings()) != memory.closings()) make_all_read_only();
  for (size_t table = 0; table < machine_.tables.size(); ++table) read_table(table);

  Value* top_frame = machine_.stack.data() + machine_.frame;
  const Slot height = machine_.place().height;
  context_.memory = memory.unchecked_data();
  context_.index_mask = memory.index_mask();
  context_.frame = top_frame + kFrameBias;
  context_.last = height > 0 ? top_frame[height - 1] : 0;
  context_.fuel = fuel;
  context_.callers = machine_.callers.data();
  context_.caller_top = machine_.caller_top;
  context_.native_stack_limit =
      -(machine_.callers.size() - machine_.call_depth() + 1) * kNativeFrameSize;
  context_.stack_end = machine_.stack_end;
  machine_.instructions += fuel;

  const auto& header = *reinterpret_cast<const ImageHeader*>(context_.image);
  const auto enter = std::bit_cast<Enter>(context_.image + header.enter);
  if (!enter(marks_, context_.image + offset_of(machine_.safe_point))) return;
  machine_.caller_top = context_.caller_top;
  machine_.stop_with_results(context_.fuel);
}

const uint32_t& CompiledRunner::offset_of(uint32_t safe_point) const {
  return reinterpret_cast<const uint32_t*>(context_.image + sizeof(ImageHeader))[safe_point];
}

void CompiledRunner::read_table(size_t table) {
  const std::vector<Reference>& entries = machine_.tables[table]->entries;
  context_.tables.at(table) = {entries.data(), entries.size()};
}

// The first frame is Enter's own, and each frame begins with its cell.
void CompiledRunner::take_calls(Stack end) {
  constexpr size_t kWords = kNativeFrameSize / sizeof(uint64_t);
  const Cell** top = context_.caller_top;
  for (const uint64_t* word = context_.native_stack_base - kWords - 1;
       word > reinterpret_cast<const uint64_t*>(end); word -= kWords) {
    *top++ = machine_.cells + *word;
  }
  machine_.caller_top = top;
}

void CompiledRunner::interpret_from(const Cell* cell, int32_t position) {
  const int64_t fuel = std::min<int64_t>(context_.fuel, 1);
  machine_.instructions -= context_.fuel - fuel;
  cell->step.handler(cell, frame(), context_.last, fuel + position, context_.memory, &machine_);
}

bool CompiledRunner::hand_over(const Site& site, Stack stack) {
  take_calls(stack);
  interpret_from(machine_.cells + site.cell, site.position);
  return false;
}

bool CompiledRunner::refuse_call(Stack stack) {
  const Stack refused = stack + kNativeFrameSize / sizeof *stack;
  take_calls(refused);
  const Cell* call = machine_.cells + reinterpret_cast<uintptr_t>(*refused);
  context_.frame -= call->step.left;
  interpret_from(call, call[1].edge.position);
  return false;
}

void CompiledRunner::charge_for_line() {
  const uint64_t line = context_.line;
  context_.fuel -= static_cast<int64_t>(machine_.surcharge(machine_.cache.access(line * kLine)));
  marks_[CacheModel::mark_of(line)] = mark_for(line);
}

bool CompiledRunner::load(const Site& site, Stack stack) {
  if (context_.line * kLine >= machine_.memory_size) return hand_over(site, stack);
  memory::prefetch(context_.memory + context_.line * kLine);  // The model is likely to be right.
  charge_for_line();
  return true;
}

bool CompiledRunner::store(const Site& site, Stack stack) {
  if (context_.line * kLine < machine_.memory_size) {
    make_writable((context_.index + site.detail) / kPageSize);
    make_writable(context_.line / kLinesPerPage);
  }
  return load(site, stack);
}

bool CompiledRunner::fetch_code(const Site&, Stack) {
  charge_for_line();
  return true;
}

bool CompiledRunner::arrive(const Site& site, Stack stack) {
  charge_for_line();
  if (context_.fuel > 0) return true;
  const SafePoint& point = machine_.definition.code.safe_points[site.detail];
  take_calls(stack);
  machine_.last_step = machine_.cells + point.cell;
  machine_.stop_at(site.detail, frame(), context_.fuel + point.position);
  return false;
}

// A copy of the step is followed by one that only notes the registers.
bool CompiledRunner::interpret(const Site& site, Stack) {
  constexpr Cell kEnd{
      .step = {[](const Cell*, Value*, Value last, int64_t fuel, char*, Machine* machine) {
        CompiledContext& context = static_cast<CompiledRunner&>(*machine->native).context_;
        context.last = last;
        context.fuel = fuel;
      }}};
  const StepForm& form = step_forms()[site.detail];
  const Cell* cell = machine_.cells + site.cell;
  Cell copy[] = {*cell, form.has_wide_constant() ? cell[1] : kEnd, kEnd};
  form.handler(copy, frame(), context_.last, context_.fuel, context_.memory, &machine_);
  return true;
}

// One that traps has had no effect, and one that is unfinished has left the rest as its operands.
bool CompiledRunner::run_bulk(const Site& site, Stack stack) {
  const Step& step = machine_.cells[site.cell].step;
  const bulk::Operation operation = step_forms()[site.detail].operation;
  const bulk::Outcome outcome = operation(machine_, frame() + step.left, {step.right, step.target});
  context_.fuel -= outcome.cost;
  if (outcome.trapped || outcome.unfinished) return hand_over(site, stack);
  if (operation == bulk::table_grow) read_table(step.target);
  return true;
}

LineMark CompiledRunner::mark_for(uint64_t line) const {
  if (!is_writable(line / kLinesPerPage)) return kReadable;
  return line == 0 || is_writable((line - 1) / kLinesPerPage) ? kWritable : kWritableWithin;
}

// All of the page's marks rise at once, so a savepoint costs one helper's call for each page.
void CompiledRunner::make_writable(size_t page) {
  if (is_writable(page)) return;
  machine_.memory.write(page * kPageSize, 1);
  if (page >= is_writable_.size()) is_writable_.resize(page + 1);
  is_writable_[page] = true;
  writable_pages_.push_back(page);
  const std::span<uint8_t, kLinesPerPage> marks(marks_ + page * kLinesPerPage, kLinesPerPage);
  for (uint8_t& mark : marks) mark = mark == kNoMark ? kNoMark : kWritable;
  marks.front() = std::min<uint8_t>(marks.front(), mark_for(page * kLinesPerPage));
}

void CompiledRunner::make_all_read_only() {
  for (const size_t page : writable_pages_) {
    is_writable_[page] = false;
    for (uint8_t& mark :
         std::span<uint8_t, kLinesPerPage>(marks_ + page * kLinesPerPage, kLinesPerPage))
      mark = std::min<uint8_t>(mark, kReadable);
  }
  writable_pages_.clear();
}

void CompiledRunner::add_to(memory::WorkingSet::Builder& set) const {
  set.add_object(*this);
  set.add_object(context_);
}

void CompiledRunner::add_line(uint32_t line, memory::WorkingSet::Builder& set) const {
  set.add_object(marks_[CacheModel::mark_of(line)]);
}

void CompiledRunner::add_code(uint32_t safe_point, size_t cells,
                              memory::WorkingSet::Builder& set) const {
  constexpr size_t kBytesPerCell = 16;  // On average.
  set.add(context_.image + offset_of(safe_point), (cells + 1) * kBytesPerCell);
}

}  // namespace tercet::wasm::compiler
