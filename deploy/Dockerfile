# NOT RUN: this file has passed hadolint, and no image has been built from it.
#
#     docker build --file deploy/Dockerfile --tag instep .
#
# Build your own image from this one, with your program and its libraries.
FROM rust:1.95-bookworm AS rust

FROM python:3.12-bookworm AS build
COPY --from=rust /usr/local/cargo /usr/local/cargo
COPY --from=rust /usr/local/rustup /usr/local/rustup
ENV CARGO_HOME=/usr/local/cargo RUSTUP_HOME=/usr/local/rustup PATH=/usr/local/cargo/bin:$PATH
WORKDIR /source
COPY . .
RUN pip wheel --no-cache-dir --wheel-dir /wheels .

FROM python:3.12-slim-bookworm
RUN --mount=type=bind,from=build,source=/wheels,target=/wheels \
    pip install --no-cache-dir --no-index /wheels/*.whl
# instep reaps orphans and obeys signals as a container's first process, so it needs no init.
ENTRYPOINT ["instep"]
