// ../mends.mjs puts this into QuickJS's source, ahead of Array.prototype.sort.
//
// Many comparators never say 0, or say NaN for a missing field. The order then depends on which
// pairs the sort asks about, and which way round. So these ask what Node's V8 asks: arrays by
// Tim Peters's merge sort, and typed arrays by a plain one.

typedef int Comparator(const void* left, const void* right, void* opaque);
// Elements stay where they are until the end, since a comparator may write to them.
typedef const void* Element;

enum { kGallopAfter = 7, kMostRuns = 64 };

typedef struct {
  Element* first;
  int size;
} Run;

typedef struct {
  Comparator* compare;
  void* opaque;
  Element* spare;  // For the shorter of two runs.
  int gallop_after;
  int run_count;
  Run runs[kMostRuns];
} Sorter;

static bool is_less(Sorter* sorter, Element later, Element earlier) {
  return sorter->compare(later, earlier, sorter->opaque) < 0;
}

// The longest run at the start. One that falls is turned round.
static int take_run(Sorter* sorter, Element* all, int most) {
  if (most == 1) return 1;
  const bool falls = is_less(sorter, all[1], all[0]);
  int size = 2;
  while (size < most && is_less(sorter, all[size], all[size - 1]) == falls) ++size;
  for (int low = 0, high = size - 1; falls && low < high; ++low, --high) {
    const Element kept = all[low];
    all[low] = all[high];
    all[high] = kept;
  }
  return size;
}

// Whether `key` goes after an element of another run, which is the later run or the earlier.
static bool goes_after(Sorter* sorter, Element key, Element other, bool other_is_later) {
  return other_is_later ? is_less(sorter, other, key) : !is_less(sorter, key, other);
}

// How many elements `key` goes after, if that is from `low` to `high`.
static int bisect(Sorter* sorter, Element key, Element* run, bool is_later, int low, int high) {
  while (low < high) {
    const int middle = low + (high - low) / 2;
    if (goes_after(sorter, key, run[middle], is_later)) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return high;
}

// The same for a whole run, by steps that double from the element at `hint`.
static int gallop(Sorter* sorter, Element key, Run run, bool is_later, int hint) {
  const bool rises = goes_after(sorter, key, run.first[hint], is_later);
  const int most = rises ? run.size - hint : hint + 1;
  int near = 0, far = 1;
  while (far < most &&
         goes_after(sorter, key, run.first[rises ? hint + far : hint - far], is_later) == rises) {
    near = far;
    far = 2 * far + 1;
  }
  far = min_int(far, most);
  return rises ? bisect(sorter, key, run.first, is_later, hint + near + 1, hint + far)
               : bisect(sorter, key, run.first, is_later, hint - far + 1, hint - near);
}

// A merge fills the array from its start, or else from its end. The run that lay there is `moved`.
typedef struct {
  bool is_forward;
  Element* out;
  Run moved, other;
} Merge;

static Element next_of(const Merge* merge, Run run) {
  return run.first[merge->is_forward ? 0 : run.size - 1];
}

static void take(Merge* merge, Run* run, int count) {
  run->size -= count;
  if (merge->is_forward) {
    memmove(merge->out, run->first, count * sizeof(Element));
    merge->out += count;
    run->first += count;
  } else {
    merge->out -= count;
    memmove(merge->out, run->first + run->size, count * sizeof(Element));
  }
}

// The moved run's last element is known to come after all of the other.
static bool is_decided(const Merge* merge) {
  return merge->moved.size <= 1 || merge->other.size == 0;
}

// Until one run has won so often in a row that galloping should pay.
static void merge_singly(Sorter* sorter, Merge* merge) {
  const Run* last_winner = NULL;
  for (int wins = 0; wins < sorter->gallop_after && !is_decided(merge);) {
    const Element moved = next_of(merge, merge->moved), other = next_of(merge, merge->other);
    const bool other_wins =
        merge->is_forward ? is_less(sorter, other, moved) : is_less(sorter, moved, other);
    Run* const winner = other_wins ? &merge->other : &merge->moved;
    take(merge, winner, 1);
    wins = winner == last_winner ? wins + 1 : 1;
    last_winner = winner;
  }
}

// Takes all of `run` that comes before the next of `rival`, and then that. Returns their count.
static int take_streak(Sorter* sorter, Merge* merge, Run* run, Run* rival, bool is_later) {
  const int hint = merge->is_forward ? 0 : run->size - 1;
  const int place = gallop(sorter, next_of(merge, *rival), *run, is_later, hint);
  const int count = merge->is_forward ? place : run->size - place;
  take(merge, run, count);
  if (!is_decided(merge)) take(merge, rival, 1);
  return count;
}

static void merge_by_streaks(Sorter* sorter, Merge* merge) {
  Run* const earlier = merge->is_forward ? &merge->moved : &merge->other;
  Run* const later = merge->is_forward ? &merge->other : &merge->moved;
  ++sorter->gallop_after;
  for (int longest = kGallopAfter; longest >= kGallopAfter;) {
    sorter->gallop_after = max_int(1, sorter->gallop_after - 1);
    longest = take_streak(sorter, merge, earlier, later, false);
    if (is_decided(merge)) return;
    longest = max_int(longest, take_streak(sorter, merge, later, earlier, true));
    if (is_decided(merge)) return;
  }
  ++sorter->gallop_after;
}

// Merges the run of that number with the next.
static void merge_runs(Sorter* sorter, int number) {
  Run* const runs = sorter->runs + number;
  Run earlier = runs[0], later = runs[1];
  runs[0].size += later.size;
  if (--sorter->run_count > number + 1) runs[1] = runs[2];

  // What is in its place at either end stays there.
  const int placed = gallop(sorter, later.first[0], earlier, false, 0);
  earlier = (Run){earlier.first + placed, earlier.size - placed};
  if (earlier.size == 0) return;
  later.size = gallop(sorter, earlier.first[earlier.size - 1], later, true, later.size - 1);
  if (later.size == 0) return;

  Merge merge = earlier.size <= later.size
                    ? (Merge){true, earlier.first, earlier, later}
                    : (Merge){false, later.first + later.size, later, earlier};
  merge.moved.first = memcpy(sorter->spare, merge.moved.first, merge.moved.size * sizeof(Element));
  take(&merge, &merge.other, 1);
  while (!is_decided(&merge)) {
    merge_singly(sorter, &merge);
    if (!is_decided(&merge)) merge_by_streaks(sorter, &merge);
  }
  take(&merge, &merge.other, merge.other.size);
  take(&merge, &merge.moved, merge.moved.size);
}

// Each run must stay longer than the next two together, which bounds their count.
static void merge_pending_runs(Sorter* sorter, bool is_end) {
  const Run* const runs = sorter->runs;
  while (sorter->run_count > 1) {
    const int at = sorter->run_count - 2;
    const bool is_crowded = (at >= 1 && runs[at - 1].size <= runs[at].size + runs[at + 1].size) ||
                            (at >= 2 && runs[at - 2].size <= runs[at - 1].size + runs[at].size);
    if (!is_end && !is_crowded && runs[at].size > runs[at + 1].size) return;
    const bool takes_earlier_pair = at >= 1 && runs[at - 1].size < runs[at + 1].size;
    merge_runs(sorter, takes_earlier_pair ? at - 1 : at);
  }
}

static void sort_by_runs(Sorter* sorter, Element* all, int count) {
  int shortest = count, has_remainder = 0;
  for (; shortest >= 64; shortest /= 2) has_remainder |= shortest & 1;
  shortest += has_remainder;
  while (count > 0) {
    int size = take_run(sorter, all, count);
    for (; size < min_int(shortest, count); ++size) {
      const Element added = all[size];
      const int place = bisect(sorter, added, all, false, 0, size);
      memmove(all + place + 1, all + place, (size - place) * sizeof(Element));
      all[place] = added;
    }
    sorter->runs[sorter->run_count++] = (Run){all, size};
    merge_pending_runs(sorter, false);
    all += size;
    count -= size;
  }
  merge_pending_runs(sorter, true);
}

static void sort_slots(JSContext* js, ValueSlot* slots, int count, Comparator* compare,
                       void* opaque) {
  if (count < 2) return;
  Element* const order = js_malloc(js, (count + count / 2) * sizeof(Element));
  for (int at = 0; at < count; ++at) order[at] = slots + at;
  Sorter sorter;
  sorter.compare = compare;
  sorter.opaque = opaque;
  sorter.spare = order + count;
  sorter.gallop_after = kGallopAfter;
  sorter.run_count = 0;
  sort_by_runs(&sorter, order, count);
  // Each cycle of the permutation moves by one place.
  for (int start = 0; start < count; ++start) {
    const ValueSlot kept = slots[start];
    for (int at = start; order[at];) {
      const int from = (const ValueSlot*)order[at] - slots;
      slots[at] = from == start ? kept : slots[from];
      order[at] = NULL;
      at = from;
    }
  }
  js_free(js, order);
}

// Sorts into `target` what both hold.
static void sort_halves(uint32_t* source, uint32_t* target, int count, Comparator* compare,
                        void* opaque) {
  if (count < 2) return;
  const int middle = count / 2;
  sort_halves(target, source, middle, compare, opaque);
  sort_halves(target + middle, source + middle, count - middle, compare, opaque);
  for (int at = 0, left = 0, right = middle; at < count; ++at) {
    const bool is_left =
        right == count || (left < middle && compare(source + left, source + right, opaque) <= 0);
    target[at] = source[is_left ? left++ : right++];
  }
}

// Of a typed array's elements.
static void sort_indices(JSContext* js, uint32_t* indices, int count, Comparator* compare,
                         void* opaque) {
  const size_t size = count * sizeof *indices;
  uint32_t* const copy = memcpy(js_malloc(js, size), indices, size);
  sort_halves(copy, indices, count, compare, opaque);
  js_free(js, copy);
}
