"""Runs the second half of docs/recipes.md, as tests/tenant/tutorial.py runs the tutorial."""

import os
import pathlib
import sys
import unittest
import unittest.mock

import tutorial
from harness import BUILD
from reports import EXAMPLE, postgresql


class LedgerRecipes(unittest.TestCase):
    def test_each_prints_what_the_page_says(self):
        # The reader's python3 must have psycopg, as this one does.
        path = f"{pathlib.Path(sys.executable).parent}:{os.environ['PATH']}"
        with postgresql() as database, unittest.mock.patch.dict(os.environ, REPORTS=database, EXAMPLE=str(EXAMPLE), PATH=path):
            _, recipes = tutorial.PAGE.with_name("recipes.md").read_text().split("\n## Recipes for a ledger\n")
            tutorial.follow(recipes, BUILD)
