"""Runs the first half of docs/recipes.md as tutorial.py runs the tutorial. Usage: recipes.py FOLDER_OF_TERCET"""

import pathlib
import sys

import tutorial

PAGE = tutorial.PAGE.with_name("recipes.md").read_text().partition("\n## Recipes for a ledger\n")[0]
tutorial.follow(PAGE, pathlib.Path(sys.argv[1]).resolve())
