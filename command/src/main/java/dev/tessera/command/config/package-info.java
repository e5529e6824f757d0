/** Settings from flags, environment variables and TOML files. */
@NullMarked
package dev.tessera.command.config;

import org.jspecify.annotations.NullMarked;
