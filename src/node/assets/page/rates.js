// Turns the totals in successive statuses into what happened in between.

const IDLE = { replies: 0, lateMedians: 0, slips: 0, latencies: [] };

// Reports come once a second, at no fixed point of our polling, so each has its own clock.
function rateBetween(before, now) {
  const seconds = (now.counted_for_ms - before.counted_for_ms) / 1000;
  return {
    replies: (now.replies - before.replies) / seconds,
    lateMedians: (now.late_medians - before.late_medians) / seconds,
    slips: (now.slips - before.slips) / seconds,
    latencies: now.latencies.map((count, at) => (count - before.latencies[at]) / seconds),
  };
}

export class Rates {
  #last = new Map();

  // Gives each guest a `rate`, per second.
  annotate(guests) {
    const last = new Map();
    for (const guest of guests) {
      const before = this.#last.get(guest.id);
      const continues = before?.epoch === guest.epoch && before.counted_for_ms <= guest.counted_for_ms;
      const isNews = !continues || guest.counted_for_ms - before.counted_for_ms >= 500;
      guest.rate = !continues ? IDLE : isNews ? rateBetween(before, guest) : before.rate;
      last.set(guest.id, isNews ? guest : before);
    }
    this.#last = last;
  }
}

// Estimated within its bucket, as Prometheus does. Null if there was no reply.
export function quantile(share, counts, bounds) {
  let rank = share * counts.reduce((total, count) => total + count, 0);
  if (rank === 0) return null;
  for (const [at, bound] of bounds.entries()) {
    const floor = bounds[at - 1] ?? 0;
    if (rank <= counts[at]) return floor + ((bound - floor) * rank) / counts[at];
    rank -= counts[at];
  }
  return bounds.at(-1);
}
