# Guesses at a long phrase are never slowed

**Found by** a reading of the manual (by a model).

**How it shows.** The 501st guess at a phrase of 39 characters was let in at once.

**Cause.** A password of that length is [taken for a random key](limit-guesses-block-the-right-password.md), so that no guesser can lock its user out.

**Why it stays.** An offered password is either always checked, and then guessed at full speed, or not, and then its user can be locked out. So a fix must tell phrases from keys by their text.

We built that. A phrase had mostly letters of one case, a quarter of them vowels, and at most six consonants in a row. It slowed the guesses at five sample phrases. But of 10,000 random keys of 32 characters, it took 1,527 in base 36 for phrases, 2,132 in base 32, 1,930 in lower case and 6 in base 64. Their users could then be locked out, against the manual's word. And the digest of a common word looks random by any such rule. So it was taken out.

**Test.** `e2e/known/access/long_phrase_is_guessed_at_full_speed.py` is expected to fail.
