"""The map in docs/architecture.md is true. The linker alone misses a header that needs no library."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE = ROOT / "src"
PAGE = (ROOT / "docs/architecture.md").read_text()


def drawn():
    """Each folder of the map, in order, with those that it is said to use."""
    rows = re.findall(r"^\| `([\w/]+)` \|[^|\n]+\|([^|\n]+)\|$", PAGE, re.MULTILINE)
    return {folder: set(re.findall(r"[\w/]+", uses)) for folder, uses in rows}


def declared():
    """Each library's folder, with those that it links."""
    links = {}
    for path in SOURCE.rglob("CMakeLists.txt"):
        call = re.search(r"tercet_library\(([^)]*)", path.read_text())
        names = re.findall(r"tercet::([\w:]+)", call[1])
        links[str(path.parent.relative_to(SOURCE))] = {name.replace("::", "/") for name in names}
    return links


class Layout(unittest.TestCase):
    def test_the_map_shows_what_the_build_links(self):
        self.assertEqual(drawn(), declared())

    def test_a_folder_includes_only_what_it_uses_and_that_is_further_up(self):
        reach = {}
        for folder, uses in drawn().items():
            self.assertLessEqual(uses, reach.keys(), folder)
            reach[folder] = {folder}.union(*(reach[used] for used in uses))
            for path in [*(SOURCE / folder).glob("*.h"), *(SOURCE / folder).glob("*.cpp")]:
                included = set(re.findall(r'#include "(.+)/\w+\.h"', path.read_text()))
                self.assertLessEqual(included, reach[folder], path)

    def test_the_files_on_a_requests_way_exist(self):
        for name in re.findall(r"`([\w/]+\.(?:h|cpp))`", PAGE):
            self.assertTrue((SOURCE / name).is_file(), name)
