# Tables and their files

Area: storage. Kind: reference. State: as of 016d6a7b.

## Tables

```
data data ... index filter | data data ... index filter | ... | label | root | footer
'------ a partition ------'
```

All but the footer are blocks, each in a frame:

| Bytes | Field |
|---|---|
| 4 | Checksum of the rest of the frame |
| 4 | Kind: 0 root, 1 index, 2 data, 3 filter |
| 4 | Stored size |
| 4 | Size of the block. If it is above the stored size, the block is compressed with LZ4 |
| stored size | The block |

The footer is a checksum (4 bytes), the version (4) and the root's offset (8). Every checksum, of a value too, is seeded
with the hash of the file's maker, its number and the offset (8 bytes each), so sound bytes in the wrong place fail it.

From version 4 of the cluster on, a table has a **label**: its run's entry for a manifest, less the table's own size and hash. Its stamp tells the shard's own tables from restored ones. It is framed as a filter that the root does not name, and only a [salvage](salvage.md#what-is-kept) reads it.

A data block ends at 4 KiB, and is compressed if that was asked for and saves an eighth. A partition ends at 4,096
filter entries or 256 data blocks. Readers depend on none of these sizes.

### Data, index and root blocks

These three share one layout: entries, the offsets of the restart points (4 bytes each), and their count (4 bytes). An
entry is three varints (the bytes shared with the previous key, the size of the rest of the key, and the size of the
value), the rest of the key, and the value. An entry at a restart point shares nothing.

| Block | Key | Value | Restart every |
|---|---|---|---|
| Data | A key | Its state | 16 entries |
| Index | A data block's last key | The offset and size of its frame (varints) | 4 |
| Root | A partition's last key | The same for its index, and then for its filter | 4 |

### Filters

A filter is a Bloom filter of 64-byte lines, with 12 bits for each entry. The top 16 bits of an entry's hash, times the
number of lines and over 65,536, pick its line. Each of the other eight groups of 6 bits, lowest first, picks one bit in
one 64-bit word of the line.

The entries are the partition's keys and, for keys with a `{tag}`, their prefixes up to the closing brace. So a scan
inside one meter skips the runs that lack that meter.

A key that no newer run has is nearly always in the oldest. So that run's filters are read from the disk only while searches
find their keys absent, and otherwise leave the cache to the indexes.

### Reading

Queries read the root, filters, indexes and data through the block cache (`cache_bytes`); an open table keeps only a
root of up to 4 KiB. In the cache, a stream of data can't take the last quarter from indexes and filters. Once it is
full, it takes a data block that misses twice in a short while. Values in value files are cached by the kernel only.

A query's keys go down each table together, 32 at a time, so that their waits for memory overlap (`key_search.cc`).

Merges go past the cache. They walk the frames in order, and check each checksum, the order of the keys and their number.

A failed read, a bad checksum or malformed bytes fail the query and mark the file as [damaged or in doubt](deep.md#checking-a-copy), so that it is replaced.

## File names

A store is one flat folder of files named `SHARD-MAKER-NUMBER.COPY.STAGE`, such as `0003-5be1c09a77d2f413-18.42.data`.

`MAKER` (hexadecimal, drawn at random at each start) and `NUMBER` are the file's id, the same on every node. `COPY` is
local and rises with each file, so that removing an old copy can never hit a new one. If a start finds two finished
copies of an id, it keeps the later. A start also gives the newest finished file a new `COPY`, since a folder whose sync has failed may otherwise pass for synced.

| Stage | Meaning | At the next start |
|---|---|---|
| `draft` | Being written by a flush or a merge, or a [spare](deep.md#when-a-file-is-deleted) and whatever is being written over it | Removed |
| `part` | Arriving from another node | Copied to a new file and resumed there, since a sync of it may have failed. The hash of the whole file catches a torn tail |
| `data` | Finished, and synced with its name | Kept |

A file whose sync fails is removed, and never synced again. The folder of the top levels is never synced, and its files are
not renamed. A start keeps those that it can [go on from](top.md#after-a-restart), and removes the rest.

## Cost

Nanoseconds of CPU on one thread, the kernel's included, on a 32-vCPU AMD EPYC guest with ext4. There are 500,000 keys
of 18 bytes in four runs, with values of 30 to 300 bytes that compress about 2x. Nothing is synced, and a cold key
misses the block cache but not the page cache.

```sh
make && cmake --build build/release --target store_timing
build/release/tests/store_timing /tmp/store-timing 4096
```

| LZ4 | Bytes an entry | Write an entry | Merge an entry | Hot key | Absent key | Cold key | Hot meter (50 keys) | Absent meter |
|---|---|---|---|---|---|---|---|---|
| no | 175 | 111 | 144 | 749 | 659 | 2,885 | 7,626 | 947 |
| yes | 97 | 188 | 228 | 747 | 666 | 3,063 | 7,668 | 822 |

## Who checks the format version

A program speaks a range of versions (`src/base/version.cc`). The cluster has one version, in etcd, which says what may be written.
A new cluster starts at the newest version that its processes speak, and only `tercet upgrade` raises it.

| Where | Rule |
|---|---|
| A [handshake](peer-protocol.md#handshake) | The two ends agree on the newest version that both speak, or refuse the link. |
| `tercet upgrade` | Takes the newest version that every listed node speaks, down or up, and every controller that answers. It is refused if that leaves some behind, and names them. |
| A controller | Does not lead a cluster whose version it does not speak, and refuses a node that does not speak it. |
| A node | Learns of a rise once etcd has it, and keeps it in `node/identity`. It refuses to start on a folder whose version it does not speak. |
| An etcd that went back or was emptied | Gets the version again from the nodes. |

## The data of 0.1.0

Nothing is converted in bulk. Every record says which encoding it has, so old and new lie side by side, and the old goes as
logs are trimmed and runs are merged. Release 0.1.0 wrote structs as bare fields in order. `src/base/v1/` has that decoder and frozen copies of the structs that it stored.
Today's encoding of those structs starts with the bytes `80 00`, which the old one never does.

Leaving 0.1.0 is one way, so each process first makes sure that the operator means it:

| Process | What it waits for | Its first write |
|---|---|---|
| Controller | Once elected, 2 s in which no process of 0.1.0 calls, or answers at an address that etcd lists. That holds for an empty etcd too. Otherwise it gives up the lead, and logs what to do. | Version 2 in `/tercet/state/cluster` |
| Node | A leading controller that has recorded that, for the same cluster. If it meets a controller of 0.1.0, or one that is held back, it exits and says what to do. It does not listen meanwhile. | Version 2 in `node/identity`, replaced atomically |

Release 0.1.0 refuses both from then on. A crash before the first write leaves the old state, and after it there is nothing left to do.
