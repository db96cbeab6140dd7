// ../mends.mjs puts this into QuickJS's compiler, ahead of its code for `break`.
//
// QuickJS closes the iterator of a `for await` like any other, and so does not wait for that. Here
// such a loop has an ordinary `catch` on the stack, above the iterator and its `next`, and each way
// out of it has code that awaits. A hidden variable says whether the iterator has given a value,
// and so is owed a call of `return`.

static void emit_is_open(JSParseState* s, int opcode, const BlockEnv* loop) {
  emit_op(s, opcode);
  emit_u16(s, loop->is_open_variable);
}

// Returns the label for exceptions.
static int begin_awaited_loop(JSParseState* s) {
  emit_op(s, OP_drop);
  return emit_goto(s, OP_catch, -1);
}

// It takes the iterator off the stack.
static void emit_awaited_close(JSParseState* s, const BlockEnv* loop) {
  emit_is_open(s, OP_get_loc, loop);
  const int end = emit_goto(s, OP_if_false, -1);
  emit_op(s, OP_get_field2);
  emit_atom(s, JS_ATOM_return);
  emit_op(s, OP_dup);
  emit_op(s, OP_is_undefined_or_null);
  const int has_none = emit_goto(s, OP_if_true, -1);
  emit_op(s, OP_call_method);
  emit_u16(s, 0);
  emit_op(s, OP_await);
  emit_op(s, OP_check_object);
  emit_goto(s, OP_goto, end);
  emit_label(s, has_none);
  emit_op(s, OP_drop);
  emit_label(s, end);
  emit_op(s, OP_drop);
}

// In place of OP_iterator_close, for any loop.
static void emit_close(JSParseState* s, const BlockEnv* loop) {
  if (loop->is_open_variable < 0) return emit_op(s, OP_iterator_close);
  emit_op(s, OP_drop);
  emit_op(s, OP_drop);
  emit_awaited_close(s, loop);
}

// The loop's own exception is thrown on, whatever the iterator says.
static void emit_close_after_exception(JSParseState* s, const BlockEnv* loop, int label) {
  const int after = emit_goto(s, OP_goto, -1);
  emit_label(s, label);
  emit_op(s, OP_nip);
  emit_op(s, OP_swap);
  const int closed = emit_goto(s, OP_catch, -1);  // The stack: exception, iterator, this catch.
  emit_op(s, OP_dup2);
  emit_op(s, OP_drop);
  emit_awaited_close(s, loop);
  emit_op(s, OP_drop);
  emit_op(s, OP_undefined);
  emit_label(s, closed);
  emit_op(s, OP_drop);
  emit_op(s, OP_drop);
  emit_op(s, OP_throw);
  emit_label(s, after);
}
