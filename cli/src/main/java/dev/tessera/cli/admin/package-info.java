/** Commands that inspect or change a running cluster. */
@NullMarked
package dev.tessera.cli.admin;

import org.jspecify.annotations.NullMarked;
