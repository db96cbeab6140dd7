#!/usr/bin/python3
"""Checks Tercet's promises from outside, while its nodes fail under load. See README.md."""

import argparse
import gc
import multiprocessing
import os
import random
import resource
import shutil
import signal
import sys
import tempfile
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import checks
import commerce.checks
import commerce.doctor
import commerce.episodes
import commerce.experiment
import doctor
import episodes
import experiment
import last_words
import record as records
import roll

CHECKERS = 4
_inherited = {}  # By each checker, from its parent.


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[2] / "build")
    parser.add_argument("--long", action="store_true", help="every episode, under more load")
    parser.add_argument("--timed", action="store_true", help="assert the bounds on time as well")
    parser.add_argument("--seed", type=int, default=random.randrange(10**9))
    scenario = parser.add_mutually_exclusive_group()
    scenario.add_argument("--commerce", action="store_true",
                          help="shops and their partners, while commands meet failures")
    scenario.add_argument("--roll-from", type=Path, metavar="BUILD",
                          help="start on this build of the last release, and go over under load")
    parser.add_argument("--episodes", nargs="+", choices=[*episodes.ALL, *commerce.episodes.ALL],
                        metavar="NAME", help=f"only these, of: {', '.join(episodes.ALL)}. With "
                        f"--commerce, one of {', '.join(commerce.episodes.COMMANDS)}, then + and "
                        f"one of {', '.join(commerce.episodes.FAILURES)}")
    parser.add_argument("--rate", type=int, help="requests a second: 300, or 2500 with --long. "
                        "With --commerce, a fifth of that")
    parser.add_argument("--slots", type=int, default=12, help="on each host")
    parser.add_argument("--keep", type=Path, help="a new folder for the record and the nodes' logs")
    parser.add_argument("--check", type=Path, help="check a kept record again, with no cluster")
    return parser.parse_args()


def draw_episodes(arguments):
    if arguments.roll_from:
        return roll.AFTERWARDS
    if arguments.commerce:
        names = commerce.episodes.ALL if arguments.long else commerce.episodes.SHORT
        return random.Random(arguments.seed).sample(names, len(names))
    names = []
    for part in (episodes.LONG, episodes.FINALE) if arguments.long else (episodes.SHORT,):
        shuffled = list(part)
        random.Random(arguments.seed).shuffle(shuffled)
        names += shuffled
    return names + list(episodes.LAST) if arguments.long else names


def make_record(arguments, folder):
    names = arguments.episodes or draw_episodes(arguments)
    print(f"seed {arguments.seed}, record in {folder}", flush=True)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    options = ["--slots", arguments.slots]
    if not arguments.timed:  # A busy machine would spend the usual budget, and hold guests on rungs.
        options += ["--slip-burst", 100_000]
    run, rate = experiment.run, 2500 if arguments.long else 300
    if arguments.commerce:
        run, rate = commerce.experiment.run, rate // 5
    elif arguments.roll_from:
        run = partial(roll.run, arguments.roll_from.resolve())
    run(arguments.build.resolve(), folder, arguments.seed, names, arguments.rate or rate, options)


def summarize(record):
    requests = [request for guest in record.guests.values() for request in guest.requests]
    exchanges = [exchange for request in requests for exchange in request.exchanges]
    answers = Counter("reply" if each.is_reply else each.status for each in exchanges)
    print(f"{len(requests)} requests; answers (-2 turned away, -1 unsent, 0 silence):",
          dict(answers.most_common()))
    print(f"{len(exchanges)} tries, {sum(each.http2 for each in exchanges)} by HTTP/2;",
          f"{sum(bool(each.passed_to) for each in exchanges)} answers came by a hop")
    print(sum(bool(each.got(410)) and not each.has_uuid for each in requests),
          "keys that are no UUIDv7 were repeated after their replies were gone")
    print(", ".join(f"{len(events)} {kind}" for kind, events in sorted(record.events.items())))
    for seconds, where in sorted(checks.windows.pauses(record))[-1:]:
        print(f"longest pause {seconds:.2f} s: {where}")


def summarize_timing(record):
    for milliseconds, where in sorted(checks.windows.shifts(record))[-1:]:
        print(f"largest shift {milliseconds:.2f} ms: {where}")
    for milliseconds, where in sorted(checks.schedule.release_shifts(record))[-1:]:
        print(f"largest shift of releases {milliseconds:.2f} ms: {where}")
    print("highest rungs (fewest slips left, most bits owed):", ", ".join(checks.schedule.worst_standings(record)))
    print("the busiest guest's deadlines, in ms:", *checks.schedule.deadlines_had(record, "busy"))
    for seconds, where in sorted(checks.windows.repair_delays(record))[-1:]:
        print(f"longest delay of a repair {seconds:.2f} s: {where}")
    for seconds, where in sorted(checks.sharing.quiet_waits(record))[-1:]:
        print(f"longest p90 beside a flood {seconds:.2f} s: {where}")


def apply_checks(record, all_checks):
    """Yields the findings. A long record takes minutes, so a few forked processes share the work."""
    forks = multiprocessing.get_context("fork")
    with ProcessPoolExecutor(CHECKERS, forks, _inherited.update, ({"record": record},)) as pool:
        for findings in pool.map(_apply_check, all_checks):
            yield from findings


def _apply_check(check):
    return list(check(_inherited["record"]))


def judge(record, timed, all_checks, forge):
    """Prints the findings. Returns a cause for each promise that was broken and each forgery that was missed."""
    findings = defaultdict(list)
    for rule, evidence in apply_checks(record, all_checks):
        findings[rule].append(evidence)
    broken = {rule for rule in findings if timed or rule not in checks.TIMED_RULES}
    for rule, evidence in findings.items():
        print(f"{'BROKEN' if rule in broken else 'not asserted'}: {rule}, {len(evidence)} times")
        for each in evidence[:5]:
            print("   ", each[:1500])
    causes = [f"{rule} broke {len(findings[rule])} times, first: {findings[rule][0]}" for rule in sorted(broken)]
    if broken - checks.TIMED_RULES:
        return causes
    outcomes = dict(forge(record))
    missed = [name for name, is_caught in outcomes.items() if not is_caught]
    print(f"caught {len(outcomes) - len(missed)} of {len(outcomes)} forgeries",
          *missed, sep="\n    missed: ")
    return causes + [f"the forgery {name} was missed" for name in missed]


def check_record(arguments: argparse.Namespace, folder: Path) -> list[str]:
    """Returns the causes of the run's failure, if it has failed."""
    gc.disable()  # The record is large, and has no cycles.
    record = records.load(folder)
    summarize(record)
    if arguments.commerce:
        commerce.checks.set_doubtful_replies_aside(record)
        return judge(record, arguments.timed, commerce.checks.ALL, commerce.doctor.outcomes)
    if arguments.roll_from:
        return judge(record, arguments.timed, roll.CHECKS, lambda _: ())
    summarize_timing(record)
    return judge(record, arguments.timed, checks.ALL, doctor.outcomes)


def main():
    arguments = parse_arguments()
    folder = arguments.check or arguments.keep or Path(tempfile.mkdtemp(prefix="tercet-promises-"))
    try:
        if not arguments.check:
            os.makedirs(folder, exist_ok=not arguments.keep)
            make_record(arguments, folder.resolve())
        causes = check_record(arguments, folder)
    except Exception as error:  # pylint: disable=broad-exception-caught
        traceback.print_exc()
        causes = [last_words.describe_error(error)]
    if causes:
        seed = "" if arguments.check else f" with seed {arguments.seed}"
        print(f"FAILED{seed}. The record and the nodes' logs are in {folder}.",
              *last_words.lines(folder, causes), sep="\n")
        return 1
    if not (arguments.check or arguments.keep):
        shutil.rmtree(folder)
    print("Passed.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
