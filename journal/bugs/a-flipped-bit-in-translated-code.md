# A flipped bit in translated code was never mended

Script: `flipped-code-is-never-mended`

Found by: a tester of the core

## How it showed

One bit flipped in a host's translation of a module. That seat was rebuilt four times a second and diverged each time, 151 times in 40 s. With no host to spare, its guest gave no reply in all that time.

## The cause

Every rebuild used the same translation, which nothing ever checked or made again.

## The mend

When a replica has given a wrong output or hash twice on one translation, its host translates the module again, from bytes whose SHA-256 it has just checked. Other guests of that module change to the new translation when they go wrong in turn.

The first version of this had a flaw. The new translation went with the last guest that ran it, although others still ran the old one. Their host then had no translation to make a backup with, and with two such hosts a guest could not be backed up.
No backup was wrong. The new translation now stays for as long as the old one is run.

## The tests

`tests/cluster/test_flipped_code.py`, `ProgramsTest.ADistrustedTranslation*` and `ProgramsTest.TheNewTranslationStays*`.

## The cost

Every second rebuild after a wrong result waits for a translation, even if the fault was elsewhere. Until all guests of the module have changed, the host holds two.
