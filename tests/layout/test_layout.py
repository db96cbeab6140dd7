"""The source keeps its shape, and the map of it in docs/architecture.md is true.

The linker alone misses a header that needs no library, and a name that two namespaces share.
"""

import graphlib
import re
import unittest
from collections import defaultdict
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "src"
PAGE = (ROOT / "docs/architecture.md").read_text()
FILES = {path.relative_to(SOURCE): path.read_text()
         for path in sorted(SOURCE.rglob("*")) if path.suffix in (".h", ".cpp")}

# The code is formatted, so whatever is at the top level starts in the first column.
CLASS = r"^(?:class|struct|union|enum|enum class) (?:\[\[.*\]\] )?(\w+)(?: final)?(?:\s+:[^;{]*)? \{"
METHOD = r"^(?:[^\s/#][^(\n=]*[ &*])?([A-Z]\w*)(?:<[^(\n]*>)?::(?:\w+::)*(?:~?\w+|operator[^(\n]*)\("


def drawn():
    """Each folder of the map, in order, with those that it is said to use."""
    rows = re.findall(r"^\| `(?!src/)([\w/]+)` \|[^|\n]+\|([^|\n]+)\|$", PAGE, re.MULTILINE)
    return {folder: set(re.findall(r"[\w/]+", uses)) for folder, uses in rows}


def libraries():
    """Each library's name, with its folder."""
    lists = [*SOURCE.rglob("CMakeLists.txt"), *(ROOT / "lab").rglob("CMakeLists.txt")]
    return {"/".join(path.parts[-3:-1]): path.parent for path in lists}


def sources(folder):
    return [*folder.glob("*.h"), *folder.glob("*.cpp")]


def declared():
    """Each library's folder, with those that it links."""
    links = {}
    for library, folder in libraries().items():
        call = re.search(r"tercet_library\(([^)]*)", (folder / "CMakeLists.txt").read_text())
        names = re.findall(r"tercet::([\w:]+)", call[1])
        links[library] = {name.replace("::", "/") for name in names}
    return links


def drawn_at_top():
    """Each folder directly under src, with the others that the page's first table says it uses."""
    rows = re.findall(r"^\| `src/(\w+)` \|[^|\n]+\|([^|\n]+)\|$", PAGE, re.MULTILINE)
    return {folder: set(re.findall(r"\w+", uses)) for folder, uses in rows}


def included_at_top():
    """Each folder directly under src, with the others whose headers it includes."""
    uses = defaultdict(set)
    for path, text in FILES.items():
        uses[path.parts[0]] |= set(re.findall(r'#include "(\w+)/', text)) - {path.parts[0]}
    return dict(uses)


def in_several_files(pattern, suffixes):
    """The names that `pattern` finds in more than one file, with those files."""
    found = defaultdict(set)
    for path, text in FILES.items():
        if path.suffix in suffixes:
            for name in re.findall(pattern, text, re.MULTILINE):
                found[name].add(str(path))
    assert "Sequencer" in found, "the pattern no longer fits the code"
    return {name: paths for name, paths in found.items() if len(paths) > 1}


class TopLevel(unittest.TestCase):
    def test_src_has_at_most_eleven_folders(self):
        folders = sorted(path.name for path in SOURCE.iterdir() if path.is_dir())
        self.assertLessEqual(len(folders), 11, folders)

    def test_their_includes_form_no_cycle(self):
        try:
            graphlib.TopologicalSorter(included_at_top()).prepare()
        except graphlib.CycleError as error:
            self.fail("each is included by the next: " + ", ".join(error.args[1]))

    def test_the_map_shows_what_they_include(self):
        self.assertEqual(drawn_at_top(), included_at_top())


class Classes(unittest.TestCase):
    def test_no_two_share_a_name_even_in_different_namespaces(self):
        self.assertFalse(in_several_files(CLASS, (".h", ".cpp")))

    def test_the_methods_of_each_are_defined_in_one_source_file(self):
        self.assertFalse(in_several_files(METHOD, (".cpp",)))


class Layout(unittest.TestCase):
    def test_the_map_shows_what_the_build_links(self):
        self.assertEqual(drawn(), declared())

    def test_a_folder_includes_only_what_it_uses_and_that_is_further_up(self):
        reach = {}
        for folder, uses in drawn().items():
            self.assertLessEqual(uses, reach.keys(), folder)
            reach[folder] = {folder}.union(*(reach[used] for used in uses))
            for path in sources(libraries()[folder]):
                included = set(re.findall(r'#include "(.+)/\w+\.h"', path.read_text()))
                self.assertLessEqual(included, reach[folder], path)

    def test_no_library_of_src_has_over_forty_files(self):
        self.assertFalse([name for name, folder in libraries().items()
                          if folder.is_relative_to(SOURCE) and len(list(folder.iterdir())) > 40])

    def test_the_files_on_a_requests_way_exist(self):
        for name in re.findall(r"`([\w/]+\.(?:h|cpp))`", PAGE):
            self.assertTrue((SOURCE / name).is_file(), name)
