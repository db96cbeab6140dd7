# Two forged roots spoiled the snapshot that followed

Found by: `snapshot_fuzzer`. They have no script. Both need a root with a right checksum that no host would write.

| the root | what happened to the next snapshot | the mend |
| --- | --- | --- |
| Several of its pages share a slot. | It had more entries than the file has slots, and was taken for damaged at the next start. | Such a root counts as damaged itself. |
| It has the highest number. | Its number wrapped to zero, so the forged root outranked it. | Counting begins again, and the forged root is erased. |

**The tests.** `AForgedRoot.*` in `unit.storage`. The fuzzer now also makes runs of pages with slots of their own, since those that share one no longer get past the index.

**The cost.** One bit for each slot, while a file is opened.
