/* How the members of a set of three archivers change: see src/archiver/core/set_membership.h.
 *
 * epochs.pml shows that logs never diverge if any two majorities meet. This model shows that they
 * do meet, across restarts, lost disks, `tercet forget` and a fourth archiver. Two askers each
 * leave a mark on archivers, and read the other's mark there. One stands for a gateway that stores
 * an entry, and the other for one that claims a later epoch. If both get a majority, one of them
 * must have read the other's mark.
 *
 * etcd is not trusted: an archiver with a vacancy may be told of any other, and a lost disk may come
 * back with any roster. A forgotten archiver may run on, or return. The one assumption is that a set
 * loses one member's disk at a time, where to forget a member counts as losing its disk.
 *
 * Each NO_... leaves one rule out, and must break the model.
 */
#ifndef FAULTS
#define FAULTS 1
#endif
#define NONE 4
#define UNKNOWN 0
#define BIT(i) (1 << (i))
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))

typedef Archiver {
  byte marks, peers, heard;
  byte start[4]; /* Its own, and the last that it knows of each peer. */
  bit counts
}
/* An asker keeps each answer for as long as its link lasts, under that link's newest view. */
typedef Asker {
  byte answered, has_read;
  byte first, first_start[4]; /* The answer with the older view. Its archiver may be gone. */
  bit first_has_read, is_done, was_blind
}
Archiver a[4];
Asker k[2];
byte members = 7, faults, starts = 1;
byte lost = NONE, forgotten = NONE; /* Until the set is whole again. */
byte x;

#define AGREE(i, j) (a[i].counts && a[j].counts && a[i].start[j] == a[j].start[j] && \
                     a[j].start[i] == a[i].start[i])
#define IS_WHOLE(i, j, l) (AGREE(i, j) && AGREE(j, l) && AGREE(i, l))

inline start_over(i) {
  faults++; starts++;
  for (x : 0 .. 3) { a[i].start[x] = UNKNOWN }; x = 0;
  a[i].start[i] = starts; a[i].counts = false; a[i].heard = 0;
  k[0].answered = k[0].answered & ~BIT(i); k[0].has_read = k[0].has_read & ~BIT(i);
  k[1].answered = k[1].answered & ~BIT(i); k[1].has_read = k[1].has_read & ~BIT(i);
  printf("archiver %d starts over\n", i)
}
inline hear(i, j) {
  a[j].start[i] = a[i].start[i]; a[i].start[j] = a[j].start[j];
  a[i].marks = a[i].marks | a[j].marks; a[i].heard = a[i].heard | BIT(j);
#ifndef NO_NAMED_PEERS
  a[i].peers = a[i].peers | (a[j].peers & ~BIT(i));
#endif
  printf("archiver %d hears %d\n", i, j)
}
inline drop(i, j) {
  a[i].peers = a[i].peers & ~BIT(j); a[i].heard = a[i].heard & ~BIT(j);
#ifndef NO_DROPPED_STARTS
  a[i].start[j] = UNKNOWN;
#endif
  printf("archiver %d drops %d\n", i, j)
}
inline finish(n, j) {
  k[n].is_done = true; k[n].was_blind = !k[n].first_has_read && !(k[n].has_read & BIT(j));
  printf("asker %d counts %d and %d\n", n, k[n].first, j);
  assert(!(k[0].was_blind && k[1].was_blind));
  k[n].answered = 0; k[n].has_read = 0; k[n].first = NONE; k[n].first_has_read = false;
  for (x : 0 .. 3) { k[n].first_start[x] = 0 }; x = 0
}

#define HAS_VACANCY(i) (COUNT(a[i].peers) < 2)
#define FITS(i) (COUNT(a[i].peers) <= 2)
#define PEER(i, j) \
  :: d_step { HAS_VACANCY(i) && !(a[i].peers & BIT(j)) -> a[i].peers = a[i].peers | BIT(j) } \
  :: d_step { forgotten == j && (a[i].peers & BIT(j)) -> drop(i, j) } \
  :: d_step { !a[i].counts && (a[i].peers & ~a[i].heard & BIT(j)) && (a[j].peers & BIT(i)) && FITS(j) -> hear(i, j) } \
  :: d_step { faults < FAULTS && lost == NONE && (members & BIT(i)) && (members & BIT(j)) -> \
              start_over(i); lost = i; a[i].marks = 0; a[i].peers = BIT(j); printf("and has lost its disk\n") }
#define ASKER(n, i) \
  :: d_step { !k[n].is_done && a[i].counts && !(k[n].answered & BIT(i)) -> \
              a[i].marks = a[i].marks | BIT(n); k[n].answered = k[n].answered | BIT(i); \
              k[n].has_read = k[n].has_read | ((a[i].marks >> (1 - n) & 1) << i); \
              printf("archiver %d answers asker %d\n", i, n) } \
  :: d_step { k[n].first == NONE && (k[n].answered & BIT(i)) -> k[n].first = i; \
              k[n].first_has_read = k[n].has_read >> i & 1; \
              for (x : 0 .. 3) { k[n].first_start[x] = a[i].start[x] }; x = 0 } \
  :: d_step { k[n].first != NONE && k[n].first != i && (k[n].answered & BIT(i)) && \
              k[n].first_start[i] == a[i].start[i] && \
              k[n].first_start[k[n].first] == a[i].start[k[n].first] -> finish(n, i) }
#ifdef NO_HEARING_NEWCOMER
#define HAS_HEARD_ALL(i) (a[i].heard == a[i].peers || (i == 3 && a[i].heard != 0))
#else
#define HAS_HEARD_ALL(i) (a[i].heard == a[i].peers)
#endif
#define ARCHIVER(i, j, l, m) PEER(i, j) PEER(i, l) PEER(i, m) ASKER(0, i) ASKER(1, i) \
  :: d_step { faults < FAULTS && a[i].counts -> start_over(i) } \
  :: d_step { faults < FAULTS && lost == NONE && (members & BIT(i)) -> \
              faults++; lost = i; forgotten = i; printf("archiver %d is forgotten\n", i) } \
  :: d_step { !a[i].counts && a[i].peers != 0 && HAS_HEARD_ALL(i) && FITS(i) -> \
              a[i].counts = true; a[i].heard = 0; printf("archiver %d counts\n", i) } \
  :: d_step { lost != NONE && IS_WHOLE(j, l, m) -> lost = NONE; forgotten = NONE; members = 15 & ~BIT(i) }

init {
  byte i, j;
  d_step {
    for (i : 0 .. 2) {
      for (j : 0 .. 2) { a[i].start[j] = 1 }
      a[i].peers = 7 & ~BIT(i); a[i].counts = true
    }
    a[3].start[3] = 1; k[0].first = NONE; k[1].first = NONE
  }
end:
  do
  ARCHIVER(0, 1, 2, 3) ARCHIVER(1, 0, 2, 3) ARCHIVER(2, 0, 1, 3) ARCHIVER(3, 0, 1, 2)
#ifdef SHOW_PROGRESS /* Must be "broken": both askers finish, and the fourth has become a member. */
  :: d_step { k[0].is_done && k[1].is_done && members != 7 -> assert(false) }
#endif
  od
}
