# Shared by the scripts in this directory, which set $root first.

# A pause of a load generator counts as latency, and a small young generation keeps it short.
generator_options=(-XX:MaxRAMPercentage=30 -XX:MaxNewSize=768m -XX:GCTimeRatio=12)

fail() {
  echo "error: $*" >&2
  exit 1
}

is_supported_jdk() {
  [ -x "$1/bin/javac" ] && grep -Eqs '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$1/release"
}

# Exports JAVA_HOME as the first JDK of version 25 or later.
select_jdk() {
  local candidate java_on_path
  java_on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home \
    /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  fail "found no JDK 25 or later. Install one (the package openjdk-25-jdk-headless, or https://adoptium.net), or set JAVA_HOME."
}

# Without a UTF-8 locale, the JVM cannot decode non-ASCII arguments and file names.
select_utf8_locale() {
  [ "$(locale charmap 2>/dev/null)" = UTF-8 ] && [ -z "$(locale 2>&1 >/dev/null)" ] || export LC_ALL=C.UTF-8
}

is_build_current() {
  [ -f "$root/target/lib/build-start" ] &&
    [ -z "$(find "$root"/pom.xml "$root"/*/*/pom.xml "$root"/*/*/src/main "$root"/bin/node-jvm.options \
      -newer "$root/target/lib/build-start" -print -quit)" ]
}

# Builds target/lib, without tests or lint, if a source file is newer.
build_if_needed() {
  is_build_current && return
  command -v mvn >/dev/null || fail "building needs Apache Maven. Install the package maven, or see https://maven.apache.org."
  mkdir -p "$root/target"
  (
    cd "$root"
    if command -v flock >/dev/null; then flock 9; fi
    is_build_current && exit
    echo "Building Worthwise..." >&2
    # A jar of another version would match the pattern below.
    rm -rf target/lib.new tools/cli/target/{lib,worthwise-cli-*.jar}
    mkdir -p target/lib.new/tools
    touch target/lib.new/build-start
    if ! mvn -B -q -T 1C -pl tools/cli -am -Dmaven.test.skip=true package >target/build.log 2>&1 </dev/null; then
      tail -n 40 target/build.log >&2
      fail "the build failed; its output is in $root/target/build.log"
    fi
    # Running nodes keep the files that they have open, so the jars are replaced and never overwritten.
    cp tools/cli/target/lib/*.jar tools/cli/target/worthwise-cli-*.jar target/lib.new/
    mv target/lib.new/worthwise-testkit-*.jar target/lib.new/tools/
    rm -rf target/lib
    mv target/lib.new target/lib
  ) 9>"$root/target/build.lock"
}
