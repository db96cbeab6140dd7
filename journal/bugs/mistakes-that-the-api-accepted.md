# Mistakes that the API accepted

Found by: a model's reading of the code.

**How it showed.** Of a JSON member that was given twice, the last won. Gateways' and hosts' admin routes ignored unknown members. `--unset-secret bnak` succeeded, and left `bank` in force.

**Cause.** The JSON library's tree hides repeats. Only the leader's verbs were read strictly. Removal did not look for its object.

**Mend.** `parse_value` builds its tree from the parser's events, and refuses a repeat. All admin routes are strict. An upgrade or restore that unsets what is not there is refused, unless it repeats an order by its id, or the guest has none of that kind.

**Test.** `cluster.misspellings`

**Cost.** A script that unsets the same secret at each run now fails at its second, if the guest has others.
