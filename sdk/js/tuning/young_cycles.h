// Counting references frees no cycle, and frameworks make some for each request. QuickJS finds them
// by going through the whole heap, and until then each request takes memory that the cache lacks.
//
// So after each event the same trial deletion is run on the *young* objects alone: those made since
// the event before. A reference from an old object counts as one from outside, so nothing that is
// in use can be freed. What survives becomes old, and is left to the whole collection.

// The runtime's own list holds only the young.
static struct list_head old_objects = LIST_HEAD_INIT(old_objects);

enum { kOld, kYoung };

#define FOR_EACH_HEADER(header, list)                                               \
  for (JSGCObjectHeader* header = header_at((list)->next); &header->link != (list); \
       header = header_at(header->link.next))

static inline JSGCObjectHeader* header_at(struct list_head* link) {
  return list_entry(link, JSGCObjectHeader, link);
}

static void move_all(struct list_head* from, struct list_head* to) {
  if (list_empty(from)) return;
  (to->prev->next = from->next)->prev = to->prev;
  (to->prev = from->prev)->next = to;
  init_list_head(from);
}

static void move_one(JSGCObjectHeader* header, struct list_head* to) {
  list_del(&header->link);
  list_add_tail(&header->link, to);
}

static void discount(JSRuntime* runtime, JSGCObjectHeader* child) {
  if (child->mark == kYoung) --child->ref_count;
}

static void rescue(JSRuntime* runtime, JSGCObjectHeader* child) {
  if (child->mark == kYoung && ++child->ref_count == 1) move_one(child, &runtime->gc_obj_list);
}

static void recount(JSRuntime* runtime, JSGCObjectHeader* child) {
  if (child->mark == kYoung) ++child->ref_count;
}

// An old object that only the dead referred to is left with a count of zero, until the whole
// collection frees it.
void collect_young_cycles(JSRuntime* runtime) {
  struct list_head *living = &runtime->gc_obj_list, *dead = &runtime->tmp_obj_list;
  init_list_head(dead);
  FOR_EACH_HEADER(header, living) header->mark = kYoung;
  FOR_EACH_HEADER(header, living) mark_children(runtime, header, discount);
  for (struct list_head *link = living->next, *next; link != living; link = next) {
    next = link->next;
    if (header_at(link)->ref_count == 0) move_one(header_at(link), dead);
  }
  FOR_EACH_HEADER(header, living) mark_children(runtime, header, rescue);
  FOR_EACH_HEADER(header, dead) mark_children(runtime, header, recount);
  FOR_EACH_HEADER(header, living) header->mark = kOld;
  gc_free_cycles(runtime);
  move_all(living, &old_objects);
}

REPLACES(JS_RunGC) void JS_RunGC(JSRuntime* runtime) {
  move_all(&old_objects, &runtime->gc_obj_list);
  stock_JS_RunGC(runtime);
  move_all(&runtime->gc_obj_list, &old_objects);
}
