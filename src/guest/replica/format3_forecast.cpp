#include "guest/replica/format3_forecast.h"

#include "common/base/codec.h"

namespace tercet::replica {

// A restored guest takes the parked inputs first. The calls of timers get a made-up result, so that
// a guest that makes one at a time shows the next ones too.
TimerWork::Forecast Format3Forecast::make(Engine& engine, Duration late_by) {
  constexpr uint64_t kInstructionsTried = 100'000'000;
  constexpr int kWaitsTried = 200'000;
  Format3Draws& draws = *engine.format3_;
  const auto now = [&] { return engine.process().now(); };
  const uint64_t limit = engine.instructions() + kInstructionsTried;
  engine.recall(now());
  if (late_by > 0ns) engine.skip_to(now() + late_by);
  const VirtualTime horizon = now() + 24h * 3650;
  std::vector<Output> outputs;
  engine.emitter_.collect_in(&outputs);
  draws.begin_forecast(/*is_late=*/late_by > 0ns);
  for (int waits = 0; draws.keys_timers() && engine.instructions() < limit &&
                      engine.next_step() < horizon && !draws.is_forecast_full();) {
    if (engine.next_step() > now() && ++waits > kWaitsTried) break;
    engine.step(engine.next_step(), horizon, limit);
    for (const Output& output : std::exchange(outputs, {})) {
      if (output.kind != OutputKind::kCall || !draws.timers().is_in_hand()) continue;
      engine.deliver(kImportedBatch, now(),
                     SharedBytes(encode(Input(CallResult{output.id, {.status = 200}}))));
    }
  }
  engine.emitter_.collect_in(nullptr);
  return draws.forecast();
}

bool Format3Forecast::is_incomplete(const TimerWork::Forecast& forecast) {
  return std::ranges::any_of(forecast, [](const auto& step) { return step.content.has_value(); });
}

void Format3Forecast::complete(TimerWork::Forecast& forecast, Engine& engine) {
  // A yearly timer is overdue by then, and a time differs in whatever unit it is given.
  const TimerWork::Forecast late = make(engine, 400 * 24h + 1h + 1min + 1001001001ns);
  for (TimerWork::Step& step : forecast) {
    step.is_dated =
        step.content && std::ranges::count(late, step.content, &TimerWork::Step::content) == 0;
  }
}

}  // namespace tercet::replica
