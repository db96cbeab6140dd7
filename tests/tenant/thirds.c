// Spends a third of its clock in one function, and two in another that this one calls. Neither has
// a loop, so the guest can be stopped only at a call or a return.
#include <stdint.h>

#define MIX(x) x = (x ^ (x >> 7)) * 0x9e3779b1
#define TEN(x) MIX(x), MIX(x), MIX(x), MIX(x), MIX(x), MIX(x), MIX(x), MIX(x), MIX(x), MIX(x)

__attribute__((noinline)) static uint32_t leaf(uint32_t x) {
  TEN(x), TEN(x), TEN(x), TEN(x), TEN(x), TEN(x), TEN(x), TEN(x);
  return x;
}

__attribute__((noinline)) static uint32_t branch(uint32_t x) {
  TEN(x), TEN(x), TEN(x), TEN(x);
  return leaf(x);
}

int main(void) {
  volatile uint32_t x = 1;
  for (int i = 0; i < 50000; ++i) x = branch(x);
}
