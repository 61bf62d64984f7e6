#!/usr/bin/env bash
# Checks the Java client: lint and tests, and then its README's quick start and the conformance suite against
# the built jar, outside the checkout. It needs Go and Debian, and root if a package is missing.
# With --install, it only installs the packages.
set -euo pipefail
cd "$(dirname "$0")/.."

# libgrpc-java does not declare the libraries that it needs.
packages=(default-jdk-headless maven checkstyle junit4 protobuf-compiler
  libgrpc-java libprotobuf-java libnetty-java libperfmark-java libgoogle-gson-java libgoogle-common-protos-java libanimal-sniffer-java
  libexec-maven-plugin-java libmaven-compiler-plugin-java libmaven-jar-plugin-java libmaven-resources-plugin-java libsurefire-java)

install_packages() {
  local installed_count
  installed_count=$(dpkg-query --show --showformat '${db:Status-Status}\n' "${packages[@]}" 2>/dev/null | grep -cx installed) || true
  if [ "$installed_count" != "${#packages[@]}" ]; then
    apt-get update -qq
    apt-get install -y -qq --no-install-recommends "${packages[@]}"
  fi
}

# Maven writes to its local repository, so that consists of links to Debian's.
build_jar() {
  mkdir -p "$project"
  cp -r clients/java/{pom.xml,src} "$project"
  cp --parents api/plimsollv1/*.proto "$work_directory"
  cp -rs /usr/share/maven-repo "$work_directory/repository"
  mvn --offline --quiet --batch-mode --file "$project/pom.xml" -Dmaven.repo.local="$work_directory/repository" -Dsurefire.version=2.22.3 package
}

# The test report lists the jars that Maven has resolved from the pom.
print_class_path() {
  {
    ls "$project"/target/*.jar
    grep -h '"surefire.test.class.path"' "$project"/target/surefire-reports/*.xml | grep -o '/[^:"]*\.jar' | sort -u
  } | paste -sd:
}

run_quick_start() (
  local cluster="$work_directory/cluster" endpoint output
  sed -n '/^```java$/,/^```$/{/^```/!p}' clients/java/README.md >"$work_directory/QuickStart.java"
  cd "$work_directory"
  trap '"$PLIMSOLL_TEST_BINARY" local down --dir "$work_directory/cluster" >/dev/null' EXIT
  "$PLIMSOLL_TEST_BINARY" local up --tls --no-standby --shards 8 --dir "$cluster" >/dev/null
  endpoint=$(grep -m1 '^client_address' "$cluster/plimsoll.toml" | cut -d'"' -f2)
  output=$(java -cp "$class_path" QuickStart.java "$endpoint" "$cluster/tls/ca.crt" "$cluster/tls/client-admin.pem")
  diff <(echo booked) <(echo "$output")
)

install_packages
if [ "${1:-}" = --install ]; then
  exit
fi

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
project="$work_directory/clients/java"

checkstyle -c clients/java/checkstyle.xml clients/java/src
build_jar
class_path=$(print_class_path)
if [ -z "${PLIMSOLL_TEST_BINARY:-}" ]; then
  export PLIMSOLL_TEST_BINARY="$work_directory/plimsoll"
  go build -o "$PLIMSOLL_TEST_BINARY" ./cmd/plimsoll
fi
run_quick_start
PLIMSOLL_DRIVER_JAVA="java -cp '$class_path:$project/target/test-classes' com.jinhaifreight.plimsoll.ConformanceDriver" \
  go test -tags slow -count 1 ./internal/testing/conformance -run /java -v
