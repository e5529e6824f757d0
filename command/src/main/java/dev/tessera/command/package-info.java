/** What several commands share: errors, tables and private files. */
@NullMarked
package dev.tessera.command;

import org.jspecify.annotations.NullMarked;
