// ../mends.mjs puts this into QuickJS's source, ahead of its queue of jobs.
//
// Code that runs after an `await` or a `then` has the origin of the code that asked for it, whoever
// settles the promise. web/origin.js says what an origin is for. An origin refers to no object, so
// the collector need not know who holds it.

static JSValue present_origin = JS_UNDEFINED;

JSValue get_origin(void) { return js_dup(present_origin); }

// It takes over the count of `origin`, and hands over that of the last one.
JSValue swap_origin(JSValue origin) {
  const JSValue last = present_origin;
  present_origin = origin;
  return last;
}
