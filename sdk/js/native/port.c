#include "port.h"

#include <math.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

#undef snprintf

// Every double is written exactly with this many digits after the point, and before it.
enum { kAllDecimals = 1074, kAllWholeDigits = 309, kLongestInteger = sizeof "-2147483648" };

static int rounding = FE_TONEAREST;

int port_set_rounding(int direction) {
  rounding = direction;
  return 0;
}

static int write_integer(char* buffer, uint32_t magnitude, bool is_negative) {
  int length = 1 + is_negative;
  for (uint32_t rest = magnitude; rest >= 10; rest /= 10) ++length;
  buffer[0] = '-';
  buffer[length] = '\0';
  for (int at = length; at > is_negative; magnitude /= 10) buffer[--at] = '0' + magnitude % 10;
  return length;
}

// Adds one to the last digit. False if the carry would need a digit more.
static bool increment(const char* begin, char* end) {
  while (end-- > begin && *end != '-' && *end != '+') {
    if (*end == '.') continue;
    *end = *end == '9' ? '0' : *end + 1;
    if (*end != '0') return true;
  }
  return false;
}

// `format` is a conversion e or f whose precision is an argument.
static int write_directed(char* buffer, size_t size, const char* format, int decimals,
                          double value) {
  char exact[kAllWholeDigits + kAllDecimals + 16];
  snprintf(exact, sizeof exact, format, kAllDecimals, value);
  char* point = strchr(exact, '.');
  const char* dropped = point + 1 + decimals;
  const char* exponent = point + 1 + kAllDecimals;
  char* end = decimals ? point + 1 + decimals : point;
  const bool is_exact = dropped + strspn(dropped, "0") >= exponent;
  const bool is_away_from_zero = (rounding == FE_UPWARD) != (bool)signbit(value);
  // QuickJS rounds only ties away from zero, and to the nearest even a tie after a 9 goes that way.
  if (!is_exact && is_away_from_zero && !increment(exact, end)) {
    return snprintf(buffer, size, format, decimals, value);
  }
  return snprintf(buffer, size, "%.*s%s", (int)(end - exact), exact, exponent);
}

int port_snprintf(char* buffer, size_t size, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  int length;
  if (format[0] == '%' && (format[1] == 'd' || format[1] == 'u') && !format[2] &&
      size >= kLongestInteger) {
    const uint32_t bits = va_arg(arguments, uint32_t);
    const bool is_negative = format[1] == 'd' && bits > INT32_MAX;
    length = write_integer(buffer, is_negative ? -bits : bits, is_negative);
  } else if (rounding != FE_TONEAREST) {
    const int decimals = va_arg(arguments, int);
    length = write_directed(buffer, size, format, decimals, va_arg(arguments, double));
  } else {
    length = vsnprintf(buffer, size, format, arguments);
  }
  va_end(arguments);
  return length;
}
