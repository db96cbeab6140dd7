// Code that was not written with an interpreter in mind: the C library's formatting, scanning,
// allocation, search trees and sorting, with their many calls.
#include <search.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "kernel.h"

enum { kLines = 6000 };

static char* lines[kLines];

static int compare_texts(const void* a, const void* b) { return strcmp(a, b); }

static int compare_lines(const void* a, const void* b) { return strcmp(*(char**)a, *(char**)b); }

KERNEL {
  void* tree = NULL;
  for (int i = 0; i < kLines; ++i) {
    char line[96];
    snprintf(line, sizeof line, "account-%u owes %u at %x", next_random() % 5000,
             next_random() % 100000, next_random());
    lines[i] = strdup(line);
    tsearch(lines[i], &tree, compare_texts);
  }
  qsort(lines, kLines, sizeof *lines, compare_lines);

  uint64_t checksum = 0;
  for (int i = 0; i < kLines; ++i) {
    unsigned account, debt;
    if (sscanf(lines[i], "account-%u owes %u", &account, &debt) != 2) abort();
    checksum = checksum * 31 + account * debt + strlen(strstr(lines[i], " at "));
    tdelete(lines[i], &tree, compare_texts);
    free(lines[i]);
  }
  return checksum;
}
