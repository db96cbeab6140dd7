# A restore amid an overlap booked no charge

Script: `restore-amid-overlap-books-no-charge`

Found by: a model's outside check of the archive and restores.

**How it showed.** A bank charged ten cards, and the continued guest booked none.

**Cause.** The replay gave up the old program, though a continuation sends its calls again.

**Mend.** The export holds that program's memory and process, and the successor's spec lists its module as retired. To make stops wait would not have helped a lost site. A further upgrade that waits behind the old program is dropped.

**Test.** `AmidOverlap.*`.

**Cost.** The guest must have had format 5 as its log ended.
