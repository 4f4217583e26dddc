# Structs that are copied wait for memory

Go keeps a struct in registers only if it has at most four fields and four words. A larger one is built on the stack field by field, and then copied 16 bytes at a time.
The processor cannot forward several small stores to one wide load, so that load waits until they, and every store before them, have reached the cache.
So on the path of a command, such structs are filled where they are to stay.
