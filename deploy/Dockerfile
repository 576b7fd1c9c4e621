# From the repository root: docker build --file deploy/Dockerfile --tag pagefill .
#
# With pagefill.env, and cluster.key, tls.crt and tls.key readable by user 10001, in /etc/pagefill:
#   docker run --network host --stop-timeout 75 --env-file /etc/pagefill/pagefill.env \
#     --volume /etc/pagefill:/etc/pagefill:ro --volume pagefill:/var/lib/pagefill pagefill \
#     serve --node-id "$(hostname -s)" --key-file /etc/pagefill/cluster.key \
#     --tls-cert /etc/pagefill/tls.crt --tls-key /etc/pagefill/tls.key

FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY Cargo.toml Cargo.lock ./
COPY crates crates
COPY tools tools
COPY tests/clients/rust tests/clients/rust
RUN cargo build --release --locked --package pagefill

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 10001 pagefill \
    && install --directory --owner pagefill --mode 0700 /var/lib/pagefill
COPY --from=build /source/target/release/pagefill /usr/local/bin/
USER 10001
ENV PAGEFILL_DATA_DIR=/var/lib/pagefill TMPDIR=/var/lib/pagefill PAGEFILL_LOG_FORMAT=json
VOLUME /var/lib/pagefill
EXPOSE 8443 8081
ENTRYPOINT ["pagefill"]
CMD ["serve"]
