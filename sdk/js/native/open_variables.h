// ../mends.mjs puts this into QuickJS's source, ahead of its collector.
//
// While a function has not ended, a closure points at its variables where they lie, and holds no
// count on their values. So the collector does not see that edge. If an async function waits for a
// promise that only such a variable leads to, all three look like a dead cycle, and are freed under
// the closure. Here those edges count like any others, for as long as the collector looks for the
// dead. Outside strict mode `arguments` points at a function's parameters in the same way.

static void mark_if_open(JSRuntime* runtime, const JSVarRef* variable, JS_MarkFunc* mark) {
  if (variable && !variable->is_detached) JS_MarkValue(runtime, *variable->pvalue, mark);
}

// They move to its properties once it is no plain array.
static void mark_open_arguments(JSRuntime* runtime, const JSObject* arguments, JS_MarkFunc* mark) {
  for (uint32_t i = 0; arguments->fast_array && i < arguments->u.array.count; ++i) {
    mark_if_open(runtime, arguments->u.array.u.var_refs[i], mark);
  }
  const JSShapeProperty* names = get_shape_prop(arguments->shape);
  for (int i = 0; i < arguments->shape->prop_count; ++i) {
    if (names[i].atom != JS_ATOM_NULL && (names[i].flags & JS_PROP_TMASK) == JS_PROP_VARREF) {
      mark_if_open(runtime, arguments->prop[i].u.var_ref, mark);
    }
  }
}

static void mark_open_variables(JSRuntime* runtime, JSGCObjectHeader* header, JS_MarkFunc* mark) {
  if (JS_GC_TYPE(header) != JS_GC_OBJ_TYPE_JS_OBJECT) return;
  const JSObject* closure = (JSObject*)header;
  if (closure->class_id == JS_CLASS_MAPPED_ARGUMENTS) mark_open_arguments(runtime, closure, mark);
  if (!js_class_has_bytecode(closure->class_id)) return;
  const JSFunctionBytecode* code = closure->u.func.function_bytecode;
  for (int i = 0; code && closure->u.func.var_refs && i < code->closure_var_count; ++i) {
    mark_if_open(runtime, closure->u.func.var_refs[i], mark);
  }
}

static void mark_open_variables_of_all(JSRuntime* runtime, struct list_head* objects,
                                       JS_MarkFunc* mark) {
  struct list_head* link;
  list_for_each(link, objects) {
    mark_open_variables(runtime, list_entry(link, JSGCObjectHeader, link), mark);
  }
}

static void add_count(JSRuntime* runtime, JSGCObjectHeader* value) { ++JS_REF_COUNT(value); }
static void drop_count(JSRuntime* runtime, JSGCObjectHeader* value) { --JS_REF_COUNT(value); }

static void count_open_variables(JSRuntime* runtime) {
  mark_open_variables_of_all(runtime, &runtime->gc_obj_list, add_count);
}

// The dead are on the second list by now. No count reaches zero, since the function has its own.
static void uncount_open_variables(JSRuntime* runtime) {
  mark_open_variables_of_all(runtime, &runtime->gc_obj_list, drop_count);
  mark_open_variables_of_all(runtime, &runtime->tmp_obj_list, drop_count);
}
