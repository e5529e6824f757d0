# shellcheck shell=bash
# Sourced by the launchers. Exports JAVA_HOME as a JDK of version 25 or later, or exits.

is_supported_jdk() {
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  [[ $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= 25))
}

find_jdk() {
  local default_java candidate
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null) || true
  for candidate in "${JAVA_HOME:-}" "${default_java%/bin/java}" \
    /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  cat >&2 <<'MESSAGE'
tessera: JDK 25 or later is required, and none was found. Install one:
  Debian 13, Ubuntu:  sudo apt install openjdk-25-jdk-headless
  Fedora, RHEL:       sudo dnf install java-25-openjdk-devel
  any Linux:          unpack it from https://adoptium.net/temurin/releases/?version=25
If it is installed in an unusual directory, set JAVA_HOME to that directory.
MESSAGE
  exit 1
}

find_jdk
