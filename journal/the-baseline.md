# Measuring beside 0.3.0

The main number is a ratio to release 0.3.0, commit 6b688480. That release cannot run [`dense`](dense-traffic.md), because it has no program that waives the placement rule.
[The patch](patches/baseline-waiver.patch) adds that program and changes nothing else. Today's client and scripts drive both releases, so the baseline needs none of them.

```sh
git worktree add ../baseline 6b688480
git -C ../baseline apply "$PWD/journal/patches/baseline-waiver.patch"
cmake -S ../baseline --preset release -DBUILD_TESTING=OFF
ninja -C ../baseline/build tercet rule_waived payments_wasm

make && ninja -C build rule_waived
benchmarks/results/measure --header cost --rounds 3 --build this=build --build last=../baseline/build
```

A round takes about eight minutes, and needs 32 idle cores.
