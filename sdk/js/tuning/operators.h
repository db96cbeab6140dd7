// Operators that always took the general way.

// Only the guest's own clock ever stops it.
REPLACES(js_poll_interrupts) static inline int js_poll_interrupts(JSContext* js) { return 0; }

// `i++` and `i--`. The old value stays on the stack, and the new one goes above it.
REPLACES(js_post_inc_slow)
static inline int js_post_inc_slow(JSContext* js, JSValue* top, OPCodeEnum operation) {
  const int value = JS_VALUE_GET_INT(top[-1]);
  if (JS_VALUE_GET_TAG(top[-1]) != JS_TAG_INT || value == INT32_MAX || value == INT32_MIN) {
    return stock_js_post_inc_slow(js, top, operation);
  }
  top[0] = JS_NewInt32(js, operation == OP_post_inc ? value + 1 : value - 1);
  return 0;
}
