package io.rondo.storage.rows;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** A native function, by default of the C library, for calls that are too rare for their cost to matter. */
final class NativeFunction {
    static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));

    private final String name;
    private final MethodHandle handle;

    NativeFunction(String name, FunctionDescriptor descriptor) {
        this(Linker.nativeLinker().defaultLookup(), name, descriptor);
    }

    NativeFunction(SymbolLookup library, String name, FunctionDescriptor descriptor) {
        this.name = name;
        this.handle = Linker.nativeLinker().downcallHandle(library.findOrThrow(name), descriptor);
    }

    @Nullable
    Object call(Object... arguments) {
        try {
            return handle.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("the native call " + name + " failed", e);
        }
    }
}
