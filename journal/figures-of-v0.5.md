# How the figures of v0.5 vary

[The manual](../docs/performance.md#the-on-sale) has the last sittings. Nearly the same code gave quite other ratios over v0.4.1 on other hosts, though no core waited long for any of them. So one sitting's ratio is good to about a sixth.

| Sitting | Turns | 1,000 connections | 256 pipelines of 16 | Direct pipelines | Processor time at 20,000 a second |
|---|--:|--:|--:|--:|--:|
| 3c4037ca and 2dda15c0 | 7, 7, 3, 3 | 92 → 179: 1.95 | 251 → 489: 1.95 | 573 → 753: 1.31 | 0.61 |
| 359de358 | 5 | 87 → 145: 1.67 | 257 → 421: 1.64 | 585 → 649: 1.11 | 0.65 |
| b82b4d3a | 3 | 111 → 164: 1.47 | 285 → 482: 1.69 | 680 → 717: 1.05 | 0.60 |

We feared that the later commits had lost speed, and ran a20a9edf, which has 3c4037ca's code, in six turns with b55f7474. The medians were 109 and 124 with single commands, 317 and 374 with pipelines, and 526 and 554 direct. That host was noisy, with waits of up to 36 s a turn, so it shows no loss but could hide one of a tenth. In its one quiet pair the later build served 8% and 6% less through the gateway, and 6% more directly.

## The open loop

Write p99 in ms with 256 pipelines at a fixed rate, for 2 s, in each of three turns.

| Thousands a second | v0.4.1 | b82b4d3a |
|--:|--:|--:|
| 50 | 6.7, 6.9, 8.8 | 5.2, 6.9, 6.9 |
| 75 | 9.8, 9.3, 13.1 | 6.7, 7.6, 7.7 |
| 100 | 11.5, 12.6, 13.5 | 6.2, 7.6, 8.1 |
| 150 | 15.7, 16.6, 17.4 | 7.8, 7.9, 8.6 |
| 200 | 19.0, 22.2, 24.2 | 8.6, 11.7, 9.98 |
| 300 | 94, 176, 375 | 12.3, 18.0, 18.8 |

One of Valkey's eight runs with single commands gave no result, which was not traced.
