# An update of libc stopped hosts compiling

Script: `update-of-libc-stops-hosts-compiling`

Found by: a model's outside check of the code against outside specifications.

**How it showed.** Once the dynamic loader was replaced, no confined host could start its compiler.

**Cause.** Landlock ties a rule to an inode, and the right to execute was given to the loader's file.

**Mend.** It is given to the loader's folder. A node that executes itself again needs the same right.

**Test.** `test_a_host_still_compiles_after_an_update_of_the_dynamic_loader`

**Cost.** A host may execute that folder's other files. The loader could already run any of them.
