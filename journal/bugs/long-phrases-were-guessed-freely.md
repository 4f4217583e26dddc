# Guesses at a long phrase were never slowed

**Found by** a reading of the manual (by a model).

**How it shows.** The 501st guess at a phrase of 39 characters was let in at once.

**Cause.** A password of that length was [taken for a random key](limit-guesses-block-the-right-password.md), so that no guesser can lock its user out.

**The choice.** An offered password is either always checked, and then guessed at full speed, or not, and then its user can be locked out. So a fix must tell phrases from keys by their text.

**The first attempt** looked for phrases. A phrase had mostly letters of one case, a quarter of them vowels, and at most six consonants in a row. It slowed the guesses at five sample phrases. But of 10,000 random keys of 32 characters, it took 1,527 in base 36 for phrases, 2,132 in base 32, 1,930 in lower case and 6 in base 64. Their users could then be locked out, against the manual's word. And the digest of a common word looks random by any such rule. So it was taken out.

**Fix.** It looks for keys instead, and only in the one form that the manual has ever shown: 32 hexadecimal digits or more, with or without dashes. Any other password is slowed. Long guesses are counted apart from short ones, so a key in base 64 is locked out only by a guesser at its own address who sends long guesses on purpose.

A gateway checks its clients' passwords itself, so their guesses never count against its links.

**Rejected.** Exempting only keys with a prefix and checksum of Baton's own would have taken the protection from every key that exists. A memory of addresses that have logged in would let a guesser at such an address tell right from wrong at full speed.

**Tests.** `TestGuessesAtALongPhraseAreSlowed`, `TestGuessesLockOutNoRandomKey`, `TestShortGuessesLockOutNoLongPassword`.

**Cost.** Keys that are not hexadecimal can be locked out in that way. The hash of a word still passes for a key, since nothing tells it from one.
