# The command and the Python package, for the Helm chart and as a base for workers.
#   docker build --file deploy/Dockerfile --tag plasmid:3.1.0 .
FROM debian:12-slim AS build
RUN apt-get update && apt-get install --yes --no-install-recommends make
WORKDIR /src
COPY . .
RUN make wheel

FROM debian:12-slim
RUN apt-get update && \
    apt-get install --yes --no-install-recommends ca-certificates libcurl4 python3-venv tini && \
    rm -rf /var/lib/apt/lists/*
COPY --from=build /src/dist /tmp/dist
RUN python3 -m venv /opt/plasmid && /opt/plasmid/bin/pip install --no-cache-dir /tmp/dist/*.whl && \
    rm -rf /tmp/dist && useradd --uid 7000 --user-group plasmid
ENV PATH=/opt/plasmid/bin:$PATH
USER 7000:7000
# As a container's first process, a node could miss an early SIGTERM.
ENTRYPOINT ["tini", "--"]
CMD ["plasmid", "--help"]
