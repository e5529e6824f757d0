package dev.tessera.cache;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Allocates transparent huge pages outside the heap. {@link Arena#allocate} touches its memory
 * before the kernel can be advised, and a random access to small pages also misses the TLB.
 */
@SuppressWarnings("restricted")
final class HugePages {
  static final int PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;

  private static final MethodHandle ALIGNED_ALLOC =
      findFunction("aligned_alloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = findFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

  private HugePages() {}

  /** Returns zeroed memory, which has small pages if the kernel has no huge one. */
  static MemorySegment allocatePage(Arena arena) {
    MemorySegment page =
        (MemorySegment) callFunction(ALIGNED_ALLOC, (long) PAGE_BYTES, (long) PAGE_BYTES);
    if (page.address() == 0) {
      throw new OutOfMemoryError("Cannot allocate pageBytes=" + PAGE_BYTES);
    }
    callFunction(MADVISE, page, (long) PAGE_BYTES, MADV_HUGEPAGE);
    return page.reinterpret(PAGE_BYTES, arena, freed -> callFunction(FREE, freed)).fill((byte) 0);
  }

  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static Object callFunction(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException(failure);
    }
  }
}
