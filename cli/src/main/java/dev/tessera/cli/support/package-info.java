/** What several commands share: errors, tables, private files and an RPC client. */
@NullMarked
package dev.tessera.cli.support;

import org.jspecify.annotations.NullMarked;
