#!/usr/bin/env python3
"""Searches every run of two models of the register, within small bounds.

`Copies` shows that a leader which has claimed the register has every confirmed change. `Names` takes
that for granted, and shows what follows for the guests of one name. Each variant leaves one part of
the design out, and must break an invariant. src/controller/state/register.h has the design.
"""

import collections
import itertools
import sys


def put(items, at, item):
    return items[:at] + (item,) + items[at + 1:]


class Copies:
    """Three keepers, etcd and a leader. A change is a number, and a register is a set of those.

    A new leader may find any etcd that there has been, and its predecessor's last message may still
    arrive. A keeper may lose its disk, or be replaced: either way it first hears its peers. If the
    operator has forgotten one of those, it hears only the other.
    """

    CHANGES, LEADERS, LOSSES = 1, 3, 1
    PARTS = ("the claim", "promises", "waiting for most", "the second peer", "voiding after forget",
             "leaving an earlier leader's mark alone")

    Copy = collections.namedtuple("Copy", "mark changes", defaults=((0, 0), frozenset()))
    Keeper = collections.namedtuple("Keeper", "promised copy vouches", defaults=(0, Copy(), True))
    # `grants` has what each keeper answered, and is None once the leader has claimed the register.
    State = collections.namedtuple(
        "State", "keepers etcd old_etcds term grants acks late confirmed made leaders losses is_void",
        defaults=((Keeper(),) * 3, Copy(), frozenset({Copy()}), 1, (None,) * 3, frozenset(), None, frozenset(),
                  0, 1, 0, False))

    def __init__(self, without):
        self.without = without

    def stored(self, keeper, copy):
        is_heard = copy.mark[0] >= keeper.promised or self.without == "promises"
        return self.Keeper(max(keeper.promised, copy.mark[0]), copy) if is_heard else None

    def written(self, state, copy):
        return state._replace(etcd=copy, old_etcds=state.old_etcds | {copy}, acks=frozenset())

    def claim_steps(self, state):
        for at, keeper in enumerate(state.keepers):
            if state.grants[at] is not None:
                continue
            if state.term > keeper.promised:
                yield f"a{at} grants term {state.term}", state._replace(
                    keepers=put(state.keepers, at, keeper._replace(promised=state.term)),
                    grants=put(state.grants, at, keeper._replace(promised=0)))
            else:
                yield f"a{at} refuses", state._replace(term=keeper.promised + 1, grants=(None,) * 3)
        if self.without == "leaving an earlier leader's mark alone" and state.etcd.mark[1] == 0:
            yield "a write before the claim", state._replace(etcd=state.etcd._replace(mark=(state.etcd.mark[0], 9)))
        answers = [each for each in state.grants if each is not None]
        if len(answers) >= 2:
            copies = [state.etcd] + ([] if self.without == "the claim" else [each.copy for each in answers])
            newest = max(copies, key=lambda copy: copy.mark)
            is_void = sum(each.vouches for each in answers) < 2 and self.without != "voiding after forget"
            yield "the claim", self.written(state, newest._replace(mark=(state.term, 0)))._replace(
                grants=None, is_void=state.is_void or is_void)

    def leader_steps(self, state):
        if state.made < self.CHANGES:
            changed = self.Copy((state.term, state.etcd.mark[1] + 1), state.etcd.changes | {state.made})
            yield f"change {state.made}", self.written(state, changed)._replace(made=state.made + 1)
        for at, keeper in enumerate(state.keepers):
            if after := self.stored(keeper, state.etcd):
                yield f"a{at} stores", state._replace(keepers=put(state.keepers, at, after), acks=state.acks | {at})
        if len(state.acks) >= (1 if self.without == "waiting for most" else 2):
            yield "the answer", state._replace(confirmed=state.confirmed | state.etcd.changes)

    def loss_steps(self, state):
        def refilled(peers, vouches):
            newest = max((each.copy for each in peers), key=lambda copy: copy.mark)
            return self.Keeper(max(each.promised for each in peers), newest, vouches)

        # No answer from before a start counts beside one from after it: see epochs.pml.
        after = state._replace(losses=state.losses + 1, acks=frozenset(), grants=state.grants and (None,) * 3)
        for lost, first, second in itertools.permutations(range(3)):
            peers = [state.keepers[first], state.keepers[second]]
            heard = peers[:1] if self.without == "the second peer" else peers
            yield f"a{lost} is wiped or replaced", after._replace(keepers=put(state.keepers, lost, refilled(heard, True)))
            # The new ones have other ids, so no message of an earlier leader is for them.
            new = refilled(peers[:1], False)
            yield f"a{lost} and a{second} are forgotten and replaced", after._replace(
                keepers=put(put(state.keepers, lost, new), second, new), late=None)

    def steps(self, state):
        """The keepers are alike, so each state has them in order."""
        for text, after in self.unsorted_steps(state):
            order = sorted(range(3), key=lambda at, of=after: (
                of.keepers[at].promised, of.keepers[at].copy.mark, of.keepers[at].vouches, at in of.acks,
                bool(of.grants and of.grants[at])))
            yield text, after._replace(keepers=tuple(after.keepers[at] for at in order),
                                       grants=after.grants and tuple(after.grants[at] for at in order),
                                       acks=frozenset(order.index(at) for at in after.acks))

    def unsorted_steps(self, state):
        yield from self.leader_steps(state) if state.grants is None else self.claim_steps(state)
        if state.losses < self.LOSSES:
            yield from self.loss_steps(state)
        for at, keeper in enumerate(state.keepers) if state.late else ():
            after = self.stored(keeper, state.late)
            if after and (state.late.mark >= keeper.copy.mark or self.without == "promises"):
                yield f"a{at} hears the last leader", state._replace(keepers=put(state.keepers, at, after))
        for etcd in state.old_etcds if state.leaders < self.LEADERS else ():
            yield f"a new leader finds {etcd}", state._replace(
                etcd=etcd, term=etcd.mark[0] + 1, grants=(None,) * 3, acks=frozenset(), leaders=state.leaders + 1,
                late=state.etcd if state.grants is None else state.late)

    def broken(self, state):
        is_whole = state.grants is not None or state.is_void or state.confirmed <= state.etcd.changes
        return None if is_whole else "a confirmed change is lost"


class Names:
    """The guests of one name, whose archivers are another set than the keepers.

    A command is one transaction of etcd. The keepers and the guests' archivers each store the
    register later. A new leader may find any etcd, and then takes the keepers' register. Any guest
    that has ever started may still run somewhere, and makes calls unless it is sealed.
    """

    COMMANDS, CALLS, ROLLBACKS = 5, 1, 1
    PARTS = ("waiting to start", "holding names", "the stage ending", "a seal at the stop", "a seal at a restore",
             "the file's record", "a fork using up the file", "a fork after a move")

    Guest = collections.namedtuple("Guest", "succession generation")
    # A file is the set of calls that it knows. `use` is "", "moved" or "used".
    Record = collections.namedtuple("Record", "generation stage file use", defaults=(0, "live", None, ""))
    # `pasts` has, for each guest that has been listed, the calls that it knows, and the succession
    # in which its ledger began. That is None for a fork, which is reviewed.
    State = collections.namedtuple(
        "State", "records kept seals listed old_listings pasts started files calls stopped commands rollbacks",
        defaults=((), (), (), None, frozenset({None}), frozenset(), frozenset(), frozenset(), (), frozenset(), 0, 0))

    def __init__(self, without):
        self.without = without

    def start(self, state, guest, record, known, ledger):
        if guest.succession == len(state.seals):
            state = state._replace(seals=state.seals + (0,))
        records = state.records + (None,) * (len(state.seals) - len(state.records))
        return state._replace(records=put(records, guest.succession, record), listed=guest,
                              old_listings=state.old_listings | {guest}, pasts=state.pasts | {(guest, known, ledger)})

    @staticmethod
    def past_of(state, guest):
        return next((known, ledger) for each, known, ledger in state.pasts if each == guest)

    def restores(self, state, is_free):
        for at, record in enumerate(state.records):
            last = max((guest for guest in state.started if guest.succession == at), default=None)
            is_own = record and record.stage == "live"
            if not record or not last or not (is_own or is_free):
                continue
            guest = self.Guest(at, max(record.generation, state.seals[at]) + 1)
            known, ledger = self.past_of(state, last)
            if record.use == "moved" and self.without != "a fork after a move":
                ledger = None
            use = record.use or ("used" if record.file is not None else "")
            sealed = state if self.without == "a seal at a restore" else state._replace(
                seals=put(state.seals, at, guest.generation))
            live = self.Record(guest.generation, "live", record.file, use)
            yield "restore --from-archive", self.start(sealed, guest, live, known, ledger)
            yield "restore --until", self.start(sealed, guest, live, frozenset(), None)
        for at, known, ledger in state.files if is_free else ():
            record = state.records[at] if at < len(state.records) else None
            is_unused = record and record.file == known and not record.use
            used = state._replace(records=put(state.records, at, record._replace(use="moved"))) if is_unused else state
            guest = self.Guest(len(state.seals), 0)
            may_continue = is_unused or self.without == "the file's record"
            yield "restore --continue", self.start(used, guest, self.Record(), known, ledger if may_continue else None)
            yield "restore FILE", self.start(state if self.without == "a fork using up the file" else used,
                                             guest, self.Record(), known, ("fork", ledger))

    def commands(self, state):
        is_held = any(each and each.stage == "live" for each in state.records) and self.without != "holding names"
        is_free = not state.listed and not is_held
        if is_free:
            new = len(state.seals)
            yield "deploy", self.start(state, self.Guest(new, 0), self.Record(), frozenset(), new)
        yield from self.restores(state, is_free)
        stage = "ended" if self.without == "the stage ending" else "ending"
        for at, record in enumerate(state.records):
            if not record or record.stage != "live":
                continue
            ended = state._replace(records=put(state.records, at, record._replace(stage=stage)), listed=None)
            yield "stop or discard", ended
            if state.listed in state.started:
                # Its calls are held, so that it makes none after the file is written.
                known, ledger = self.past_of(state, state.listed)
                yield "stop --backup", ended._replace(
                    records=put(state.records, at, self.Record(record.generation, stage, known)),
                    files=state.files | {(at, known, ledger)}, started=state.started | {state.listed},
                    seals=put(state.seals, at, max(state.seals[at], record.generation + 1)))

    def leader_steps(self, state):
        yield "the keepers store", state._replace(kept=state.records)
        for at, record in enumerate(state.records):
            if record and record.stage != "live" and state.kept[at:at + 1] == (record,):
                seal = record.generation + (self.without != "a seal at the stop")
                yield f"the archivers of {at} store, and the stop is answered", state._replace(
                    seals=put(state.seals, at, max(state.seals[at], seal)),
                    records=put(state.records, at, record._replace(stage="ended")),
                    stopped=state.stopped | {self.Guest(at, record.generation)})
            if record and record.stage == "ended" and state.seals[at] > record.generation:
                yield f"record {at} is pruned", state._replace(records=put(state.records, at, None))
        is_stored = state.kept == state.records or self.without == "waiting to start"
        if state.listed and is_stored and not any(each and each.stage == "ending" for each in state.records):
            yield f"{state.listed} starts", state._replace(started=state.started | {state.listed})

    def able(self, state):
        return [guest for guest in state.started if guest.generation >= state.seals[guest.succession]]

    def steps(self, state):
        for text, after in self.commands(state) if state.commands < self.COMMANDS else ():
            yield text.upper(), after._replace(commands=state.commands + 1)
        yield from self.leader_steps(state)
        for guest in state.old_listings if state.rollbacks < self.ROLLBACKS else ():
            record = guest and guest.succession < len(state.kept) and state.kept[guest.succession]
            is_live = record and record[:2] == (guest.generation, "live")
            yield f"a new leader finds {guest} in etcd", state._replace(
                records=state.kept, listed=guest if is_live else None, rollbacks=state.rollbacks + 1)
        for guest in self.able(state) if len(state.calls) < self.CALLS else ():
            known, ledger = self.past_of(state, guest)
            # A released fork of a file makes calls in its original's ledger.
            owner = ledger[1] if isinstance(ledger, tuple) and self.was_unused(state, guest) else ledger
            yield f"{guest} makes a call", state._replace(
                calls=state.calls + (owner,),
                pasts=state.pasts - {(guest, known, ledger)} | {(guest, known | {len(state.calls)}, ledger)})

    @staticmethod
    def was_unused(state, fork):
        """Whether no guest had gone on from the fork's file, or from the archive, before it."""
        ledger = Names.past_of(state, fork)[1][1]
        return sum(each == ledger for _, _, each in state.pasts) == 1

    def broken(self, state):
        able = self.able(state)
        if len(able) > 1:
            return "two guests of one name can make calls"
        for guest in able:
            known, ledger = self.past_of(state, guest)
            if guest in state.stopped:
                return "a stopped guest can make calls"
            if isinstance(ledger, int) and any(owner == ledger and call not in known
                                               for call, owner in enumerate(state.calls)):
                return "a guest with no review lacks a call"
            if guest.succession >= len(state.kept) or not state.kept[guest.succession]:
                return "a site's restore would leave a guest out"
        return None


def search(model):
    seen, queue = {model.State()}, collections.deque([(model.State(), None)])
    while queue:
        state, story = queue.popleft()
        if what := model.broken(state):
            lines = []
            while story:
                story, text = story
                lines.insert(0, text)
            return what, len(seen), lines
        for text, after in model.steps(state):
            if after not in seen:
                seen.add(after)
                queue.append((after, (story, text)))
    return None, len(seen), []


def main():
    is_sound = True
    for kind in (Copies, Names):
        for part in (*kind.PARTS, "nothing"):
            what, states, lines = search(kind(part))
            print(f"{kind.__name__} without {part}: {what or 'all holds'}, {states:,} states", *lines, sep="\n    ",
                  flush=True)
            is_sound &= (what is None) == (part == "nothing")
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
