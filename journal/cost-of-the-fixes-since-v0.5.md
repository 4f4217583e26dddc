# What the fixes since v0.5.0 cost

Each bug's file has its own cost. This is their sum.

## Instructions for an on-sale operation

By `scripts/cost`, at 769dde12. The first column is the figures that were recorded before, which these replace.

| Case | Before | Now | Change |
|---|--:|--:|--:|
| Pipelines, nodes | 10,384 | 10,376 | -0.1% |
| Pipelines, gateway | 5,154 | 5,185 | +0.6% |
| Singles, nodes | 13,661 | 13,747 | +0.6% |
| Singles, gateway | 6,649 | 6,775 | +1.9% |
| Direct, nodes | 9,817 | 9,922 | +1.1% |
