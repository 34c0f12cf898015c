# Build the image from the repository's root, with `docker` or `buildah`. The container runs as user
# 7000, so that user must own the keys. docs/operating/install.md says how to make the keys and host.toml.
#
#   docker build -f deploy/Dockerfile -t ironfield .
#   chown -R 7000 /etc/ironfield/keys
#   docker run --network host --stop-timeout 35 --ulimit nofile=1048576 \
#     -v /etc/ironfield:/etc/ironfield:ro -v ironfield:/var/lib/ironfield \
#     -v /dev/shm:/dev/shm ironfield
#
# The last volume keeps the restart marker, which must be in memory and outlive the container.
# Without an S3 bucket, run a store on one machine too:
#
#   docker run --network host -v /etc/ironfield:/etc/ironfield:ro -v ironfield-store:/var/lib/ironfield \
#     ironfield store --config /etc/ironfield/store.toml

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
# `--build-arg IRONFIELD_COMMIT=$(git rev-parse --short HEAD)` lets each node say what it runs.
ARG IRONFIELD_COMMIT
RUN rustup component add llvm-tools \
    && LLVM_PROFDATA=$(rustc --print target-libdir)/../bin/llvm-profdata scripts/build-dist

FROM debian:bookworm-slim
# The Helm chart's scripts ask Kubernetes' API with curl and jq.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates curl jq \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 7000 --create-home --home-dir /var/lib/ironfield ironfield
COPY --from=build /src/target/dist/ironfield /usr/local/bin/
USER ironfield
VOLUME /var/lib/ironfield
ENTRYPOINT ["ironfield"]
CMD ["host", "--config", "/etc/ironfield/host.toml"]
