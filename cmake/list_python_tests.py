"""Prints a CMake call for each piece of the test modules in the current folder. See Tests.cmake.

A piece is one case, or the cases of a class that share a cluster or other fixture.
"""
import collections
import importlib
import os
import pathlib
import sys
import unittest
from collections.abc import Iterator

# Its name below the module's, its labels, and what unittest is to run.
Piece = tuple[str, str, list[str]]


def shares_a_fixture(suite: type) -> bool:
    # The harness's own setUpClass starts a cluster only if SHARED is set.
    return getattr(suite, "SHARED", None) is not None or any(
        "setUpClass" in vars(base) for base in suite.__mro__
        if base.__module__ not in ("harness", "unittest.case"))


def labels_of(suite: type, case: str) -> str:
    def needs(what: str) -> bool:
        return any(hasattr(test, f"needs_{what}") for test in (suite, getattr(suite, case)))
    return ("quiet" if needs("quiet") else "cluster") + (";on_disk" if needs("disk") else "")


def pieces_of_class(module: str, name: str, suite: type) -> Iterator[Piece]:
    sharing = collections.defaultdict(list)
    for case in unittest.defaultTestLoader.getTestCaseNames(suite):
        labels, target = labels_of(suite, case), f"{module}.{name}.{case}"
        if shares_a_fixture(suite):
            sharing[labels].append(target)
        else:
            yield f".{name}.{case.removeprefix('test_')}", labels, [target]
    for labels, targets in sharing.items():
        yield f".{name}" + (f".{labels.replace(';', '.')}" if len(sharing) > 1 else ""), labels, targets


def pieces(module: str) -> list[Piece]:
    try:
        members = vars(importlib.import_module(module))
    except Exception:  # pylint: disable=broad-exception-caught
        return [("", "cluster", [module])]  # This test fails with the same error, and the others run.
    return [piece for name, member in members.items()
            if isinstance(member, type) and issubclass(member, unittest.TestCase)
            for piece in pieces_of_class(module, name, member)]


def main() -> None:
    sys.path[0] = os.getcwd()
    for path in sorted(pathlib.Path().glob("test_*.py")):
        for name, labels, targets in pieces(path.stem):
            print(f'add_piece({path.stem.removeprefix("test_")}{name} "{labels}" {" ".join(targets)})')


if __name__ == "__main__":
    main()
