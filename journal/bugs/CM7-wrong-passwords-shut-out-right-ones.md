# CM7. Wrong passwords at a gateway shut out the right ones

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. While 400 connections guessed passwords, half of the right logins got `-OVERLOADED`, and an established client's writes waited over 3 s.

**Cause.** Each unchecked password took one of a thread's 256 logins, and dialled a node at once, with a TLS handshake.

**Fix.** A thread checks eight at a time. The others wait in a queue for each host, and the hosts take turns. Most clients of a gateway share one host, so connections whose last login failed have a queue of their own.
In the tester's case a right login now waits 0.2 s and a write 0.1 s, with no error.

**Not chosen.** Checking passwords over a standing link would save the handshakes, but a node would have to keep a link open for someone who has proved nothing.

**Tests.** `Keyrings.WrongPasswordsDoNotShutOutARightOne` and `Keyrings.ARightPasswordWaitsForFewOfACrowdsWrongOnes`.

**Seen to fail.** The first did in a build in which unchecked passwords use up a thread's 256 logins. The second did with no limit on checks at once: all 400 wrong passwords were checked before the right one was answered.
