// Quicksort of random keys: short loops whose branches no processor can predict.
#include <stdlib.h>

#include "kernel.h"

enum { kKeys = 500000, kShort = 12 };

static uint32_t keys[kKeys];

static void insertion_sort(int low, int high) {
  for (int i = low + 1; i <= high; ++i) {
    const uint32_t key = keys[i];
    int at = i;
    for (; at > low && keys[at - 1] > key; --at) keys[at] = keys[at - 1];
    keys[at] = key;
  }
}

static void quicksort(int low, int high) {
  while (high - low > kShort) {
    const uint32_t pivot = keys[low + (high - low) / 2];
    int left = low, right = high;
    while (left <= right) {
      while (keys[left] < pivot) ++left;
      while (keys[right] > pivot) --right;
      if (left > right) break;
      const uint32_t key = keys[left];
      keys[left++] = keys[right];
      keys[right--] = key;
    }
    quicksort(low, right);
    low = left;
  }
  insertion_sort(low, high);
}

KERNEL {
  for (int i = 0; i < kKeys; ++i) keys[i] = next_random();
  quicksort(0, kKeys - 1);

  uint64_t checksum = 0;
  for (int i = 0; i < kKeys; ++i) {
    if (i > 0 && keys[i - 1] > keys[i]) abort();
    checksum = checksum * 31 + keys[i];
  }
  return checksum;
}
