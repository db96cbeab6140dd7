// The worst neighbour: it computes for ever and never waits.
#include "common/burn.h"

int main(void) {
  for (;;) burn(1000000);
}
