// ../speedups.mjs puts this into QuickJS's source, ahead of JS_RunGC().
//
// Counts free most objects at once, but a framework's request is often a cycle. QuickJS finds those
// by a walk through every object of the program, which takes milliseconds. Here objects that have
// outlived a collection are set aside, and the next looks only at younger ones. That is safe for
// any part of the objects, since a reference from outside the part keeps its target alive.
//
// It must run only between events. Then a closure is never older than the function whose variables
// it points at, so open_variables.h need not look at old closures.

enum { kYoungBytes = 96 << 10 };

static struct list_head old_objects = LIST_HEAD_INIT(old_objects);
static size_t size_after_collection;

static void collect_listed_objects(JSRuntime* runtime);

static void move_objects(struct list_head* from, struct list_head* to) {
  if (list_empty(from)) return;
  from->next->prev = to->prev;
  to->prev->next = from->next;
  from->prev->next = to;
  to->prev = from->prev;
  init_list_head(from);
}

void collect_young_objects_if_due(JSRuntime* runtime) {
  follow_falling_size(runtime);
  const size_t size = size_in_use(runtime);
  if (size < size_after_collection) size_after_collection = size;
  if (size - size_after_collection < kYoungBytes) return;
  collect_listed_objects(runtime);
  move_objects(&runtime->gc_obj_list, &old_objects);
  size_after_collection = size_in_use(runtime);
}

// whole_collections.h says when QuickJS calls it.
void JS_RunGC(JSRuntime* runtime) {
  forget_shape_steps(runtime);
  move_objects(&old_objects, &runtime->gc_obj_list);
  collect_listed_objects(runtime);
}
