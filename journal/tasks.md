# Coroutines that are cancelled by destruction

## The problem

The same code has to run on io_uring and in a simulator that kills a process at any instruction that
can wait. It also needs timeouts and hedges everywhere. With callbacks, or with coroutines that must be
told to stop, each of those is a separate mechanism, and each has its own way of touching freed memory.

## The choice

A `Task` is lazy and has one owner. Destroying it unwinds its frame where it is suspended. A waiting
coroutine is a link in an intrusive list that lives in its own frame, so it leaves the list by being
destroyed. A timeout, a lost hedge, a closed connection and a simulated kill are then one thing: an
owner goes out of scope.

Two rules make that safe to reason about:

- A coroutine is resumed only from the loop, never from inside the call that wakes it. Code between two
  suspensions is atomic, which is what lets a destage switch its map and drop its tail in one step.
- A task inherits its scheduler from whoever awaits it. So conditions, promises and semaphores need no
  reference to a loop, and there is no global one for the simulator to swap.

Faults are thrown as one coded `Error`. Returning `std::expected` from every call would have put a
check on most lines of the protocol code. Neither that nor callbacks were built, so there are no
numbers for them.

## What it cost

Cancellation is wrong for a commit: an owner that stops waiting no longer knows its own record. So
anything that holds a disk's lock runs in a task of the host, and a client only waits for its result
(`Attachments::see_through`).

Frames were most of a request's 67 allocations. Keeping freed ones on a list for each thread took the
allocator from about 9% of the profile to 6%; [io-layer.md](io-layer.md) has the runs.
