# Starts nodes under a memory limit, and their embedder. The caller sets $root and $data_directory first.
source "$root/bin/environment.sh"
source "$root/benchmarks/cgroups.sh"
select_jdk
worthwise=$root/bin/worthwise
node_command=${NODE_COMMAND:-$worthwise}
config_file=$data_directory/worthwise.properties
process_ids=()
cgroups=()
dimensions=768
zone_count=0
profile_settings=
scheme=http
ca_options=()

stop_processes() {
  {
    kill -KILL ${process_ids[@]+"${process_ids[@]}"} || true
    wait
  } 2>/dev/null
  [ ${#cgroups[@]} = 0 ] || rmdir "${cgroups[@]}"
}

# Arguments: node count, then options of "bench". Sets the variables that "bench --print-deployment" prints.
read_deployment() {
  local variables
  variables=$(WORTHWISE_JAVA_OPTIONS='' "$worthwise" bench --print-deployment --nodes "all=$1" "${@:2}")
  eval "$variables"
}

# Arguments: an output directory of "worthwise certificates", and this machine's host.
enable_tls() {
  scheme=https
  ca_options=(--ca-file "$1/ca.pem")
  export CURL_CA_BUNDLE=$1/ca.pem
  profile_settings+=" tls.ca_file=$1/ca.pem tls.certificate_file=$1/node-$2.pem tls.key_file=$1/node-$2.key"
}

# Argument: the index of the node that starts next. Nodes are assigned to the zones in turn.
select_zone() {
  ((zone_count == 0)) || node_zone=zone-$(($1 % zone_count + 1))
}

# Arguments: node count, embedder address, secret file. Exports the administrator key.
write_config() {
  cat >"$config_file" <<SETTINGS
cluster.expected_node_count=$1
embedder.document_url=http://$2/documents/v1/embeddings
embedder.query_url=http://$2/queries/v1/embeddings
embedder.dimensions=$dimensions
security.secret_file=$3
$(tr ' ' '\n' <<<"$profile_settings ${NODE_SETTINGS:-}")
SETTINGS
  WORTHWISE_API_KEY=$("$worthwise" key administrator --config "$config_file")
  export WORTHWISE_API_KEY
}

start_embedder() {
  "$JAVA_HOME/bin/java" "@$root/bin/node-jvm.options" -Xmx2g -cp "$root/target/lib/*" \
    com.worthwise.embedder.fake.FakeEmbedderMain --listen "$1" --dimensions "$dimensions" >"$data_directory/embedder.log" 2>&1 &
  process_ids+=($!)
}

# Arguments: name, memory limit in MiB, then options of "worthwise node". It has $node_roles, or all.
start_node() {
  local name=$1 cgroup
  cgroup=$(set_memory_limit "worthwise-$$-$name" "$2")
  cgroups+=("$cgroup")
  shift 2
  # The secret can be a copy. Only the node's first start in this directory has no log file.
  if [ ! -e "$data_directory/$name.log" ]; then
    mkdir -p "$data_directory/$name"
    touch "$data_directory/$name/new-cluster"
  fi
  (
    echo "$BASHPID" >"$cgroup/cgroup.procs"
    exec "$node_command" node --roles "${node_roles:-all}" --name "$name" --failure-domain "${node_zone:-$name}" \
      --data-dir "$data_directory/$name" --config "$config_file" "$@"
  ) >>"$data_directory/$name.log" 2>&1 &
  process_ids+=($!)
}

wait_until_ready() {
  curl --silent --fail --output /dev/null --retry 180 --retry-delay 1 --retry-all-errors "$scheme://$1/readyz" ||
    fail "the node at address=$1 is not ready; its log is in $data_directory"
}
