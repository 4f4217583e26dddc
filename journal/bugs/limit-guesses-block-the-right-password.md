# Wrong guesses block the right password too, for that user and address

**Found by** a reading of the journal (by a model). It stays, as a limit.

**How it shows.** After 20 different wrong passwords, one a second is checked. While the guessing goes on, a client at the same address mostly cannot log in as that user.

**Why there is no fix.** The two clients differ only in the password. If the right one were always let in, every refusal would say that a guess is wrong, and guessing would not be slowed at all. A delay does not help, since a guesser opens more connections. Other users and addresses, and connections that are logged in, go on. [Outdated passwords](outdated-passwords-locked-out-the-right-one.md) do not count.

**Test.** `e2e/known/guesses_block_right_password.py` is expected to fail.
