# From the repository root:
#   docker build -f examples/docker/Dockerfile -t hearthline .
#   docker build -f examples/docker/Dockerfile -t hearthline-server --target server .

FROM python:3.12-slim-trixie AS base
ENV PIP_NO_CACHE_DIR=1 PIP_ROOT_USER_ACTION=ignore
RUN useradd --system --create-home --home-dir /var/lib/hearthline hearthline \
    && install -d -o hearthline /pool /storage-pool /data
COPY pyproject.toml README.md requirements-server.txt /source/
COPY src /source/src
WORKDIR /var/lib/hearthline
ENTRYPOINT ["hearthline"]

# Coordinators and storage nodes: no PyTorch, and etcd for a replicated pool.
FROM base AS server
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/*
RUN pip install -r /source/requirements-server.txt && pip install --no-deps /source
USER hearthline

# Workers, validators and the operator's commands.
FROM base AS full
RUN pip install /source
USER hearthline
