"""Keeps a run's luck from deciding whether a forgery is caught.

A forgery changes some request, status or batch of a real record. What really happened just then may
excuse the change: a gateway was lost, or another request got the 503 that was to be missing. Or the
record has no suitable request there. So a forgery that is not caught is made again in other parts of
the run. A blind check misses it in all of them.
"""

import pickle
from dataclasses import dataclass
from functools import cached_property

from record import Record

SCENES = 8


@dataclass
class Scene(Record):
    number: int = 0

    @cached_property
    def pickled(self):
        return pickle.dumps(self)

    def choose(self, candidates):
        """The first in scene 0, and later ones in the others."""
        return candidates[len(candidates) * self.number // SCENES]


def is_caught_in(scene, forge, find):
    forged = pickle.loads(scene.pickled)
    try:
        forge(forged)
    except (LookupError, StopIteration, ValueError):  # The scene lacks what it needs.
        return False
    return bool(find(forged) - find(scene))


def is_caught(forge, make_scene, find):
    """`find` gives the findings of a record under the forgery's rule, as a set."""
    return any(is_caught_in(make_scene(number), forge, find) for number in range(SCENES))
