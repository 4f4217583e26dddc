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

## The on-sale

`go run ./benchmarks onsale --valkey none`, through a plain gateway, on six cores of a virtual AMD EPYC that ran nothing else. Five turns of each, in thousands of operations a second: the median and range.

| | 4f054195 | 6232c73c |
|---|--:|--:|
| 1,000 connections | 166 (149–176) | 166 (157–180) |
| 256 pipelines of 16 | 494 (443–511) | 478 (430–515) |

Both medians lie inside the earlier range. Four turns of the later fixes, on another such machine, gave the same answer. Their instructions are within 0.2% of the table above.

| | 4f054195 | 278258ff |
|---|--:|--:|
| 1,000 connections | 139 (136–162) | 141 (134–166) |
| 256 pipelines of 16 | 443 (412–492) | 441 (427–482) |

A supervised gateway, failovers and an archive's marks were not timed this way.
