# Wrong guesses block the right password too, for that user and address

**Found by** a reading of the journal (by a model). It is fixed for random keys, which the manual has always advised, and stays as a limit for shorter passwords.

**How it shows.** After 20 different wrong passwords, one a second is checked. While the guessing goes on, a client at the same address mostly cannot log in as that user.

**Fix.** Slowing guesses protects only a password that could be guessed. One of 32 characters, with at least 8 different, is now always checked and never counted. The rule looks at the password that is offered, so it works with digests and tells a guesser nothing about the real one. Fewer than one in ten million outputs of `openssl rand -hex 16` fail it.

**Cost.** A long phrase from a dictionary was no longer protected by the limit, until the rule was [narrowed to hexadecimal keys](long-phrases-were-guessed-freely.md).

**Why there is no fix for short ones.** The two clients differ only in the password. If the right one were always let in, every refusal would say that a guess is wrong, and guessing would not be slowed at all. A delay does not help, since a guesser opens more connections. Other users and addresses, and connections that are logged in, go on. [Outdated passwords](outdated-passwords-locked-out-the-right-one.md) do not count.

**A line in place of the refusal** was reasoned through, and not built. Logins would wait their turn, and each wrong one would take a second. That lets the right password in behind a guesser with one connection. But one with sixty makes it wait a minute, which no client does, and the line holds those connections open too.

**Tests.** `TestGuessesLockOutNoRandomKey`. `e2e/known/guesses_block_right_password.py` has a short password, and is expected to fail.
