/** Settings from flags, environment variables and TOML files. */
@NullMarked
package dev.tessera.cli.config;

import org.jspecify.annotations.NullMarked;
