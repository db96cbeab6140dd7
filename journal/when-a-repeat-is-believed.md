# When a call is repeated, and when the answer is believed

Three scripts showed calls that were carried out twice, or were reported as refused after they had been carried out. Nothing here was chosen by measurement. The options were weighed by what they would add to the formats.

## Telling Tercet's refusals from a guest's

The gateway compared a repeat's failure with a list of bodies, and each new refusal had to be put on that list.

- **A longer list** would have mended the script, and failed again with the next refusal.
- **A flag in `Reply`** would say it directly. But a reply is a replica's output and crosses the links between gateways, so format 5 would have needed the list beside the flag.
- **The mark that exists already** was chosen. Only a guest's reply is recorded under its key, so only that can come back with `Reply::replayed`. A refusal that nobody thought of now ends as "unknown", which is the safe side. It works in both formats, and costs one round trip in a rare case.

Two bodies are still compared, but only to say "unknown" sooner.

## Who knows that a key is forgotten

For a partner nobody does, so the gateway allows 55 minutes. For a sibling the callee's replicas know, and can still replay the true reply after a whole cluster was down for days, since keys do not age then. So they decide, by the date that the repeat carries.

A lifetime can be raised between the call and its repeat. A new field for the shortest lifetime would have changed every snapshot and backup. The table already has the time up to which UUIDv7s count as forgotten, so a raise moves that, and a dated repeat is judged by it. The price is that a callee that has had to drop UUIDv7s early also refuses a late repeat that had never arrived.

## A call's age

A date in every call would be exact, but would lengthen each call's output, and so change every guest's clock. The gateway works the age out from the call's virtual time and the steps of the calendar that its log shows. It misses a step that lies before the log's first checkpoint, which takes a call that stayed open for a whole epoch after that step.

## Webhooks to siblings

Dating every retry by the webhook's commit was the simplest rule. But a callee that was stopped for longer than its lifetime would then never get the webhooks that had waited for it. So only an attempt that may have arrived makes the later ones dated, which takes one bit in the webhook's record.
