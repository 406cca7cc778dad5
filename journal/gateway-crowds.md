# Why thousands of unpipelined connections cost twice Valkey's

Area: gateway. Kind: decision. State: current.

## The problem

With 6,000 connections that each wait for one `SET` or `GET`, Tercet served 0.4 times as many requests for each core as Valkey. The goal was 0.9. It is missed.

These are local trials of one run each, with Valkey beside Tercet on a machine at a load of about 150, in µs a request.

| | Gateway | Write nodes | All | Valkey | Ratio |
|---|---|---|---|---|---|
| Before | 30.5 | 12.3 | 46 | 23 | 0.50 |
| After the first three changes below | 28.0 | 11.0 | 42 | 22 | 0.52 |

The changes were not timed one by one:

- A thread with 256 such requests under way rests up to a millisecond between turns.
- A node finds a link's client in a flat hash table, and no longer in a tree.
- The look at a client's socket asks for less, and no longer asks for the gateway's own address each time.
- That look parses addresses without `getaddrinfo`, which was 4% of the gateway's profile.

## The limit

Half of the gateway's time is the `recv`, `send` and `epoll_wait` that each request needs. That is about 14 µs, and most of Valkey's 22. A ratio of 0.9 leaves 10 µs for all else, and owners and backups alone take 13 at these rates.

Another 15% is the look: before a local writer's next call, the gateway asks the kernel whether the last reply was read, in four system calls. That tells a new call from the next piece of a pipeline, and so decides what a hang-up fences.
Skipping it in a crowd would give about 0.6. It was kept, because a local client would then be protected from its library's repeats only as well as a remote one.

What would close the rest is a client that talks to owners itself, or one that pipelines.

## Memory of a large pool

With 4,000 connections that pipeline reads, a gateway with `--memory 64MiB` peaked at 123 to 127 MiB before this work, and at 125 to 134 after, where 128 is promised. Two new flags had made a pending request 8 bytes longer, but packing them changed little.
Each busy connection also had a slab for its replies, whose unused part was not charged. In a large pool each reply now has its own allocation, and three runs peaked at 106 to 111 MiB.
