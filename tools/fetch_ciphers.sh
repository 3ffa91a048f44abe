#!/bin/bash
# Unpacks Debian 13's ipsec-mb and lib25519 into the given directory. See cmake/Ciphers.cmake.
# apt checks the signatures, needs no root for this, and installs nothing.
set -euo pipefail
target=$(realpath --canonicalize-missing "${1:?usage: $0 DIRECTORY}")
[[ -d $target ]] && exit

mkdir -p "$(dirname "$target")"
work=$(mktemp --directory "$target.XXXXXX")
trap 'rm -rf "$work"' EXIT
cd "$work"
mkdir -p lists/partial
keyring=/usr/share/keyrings/debian-archive-keyring.gpg
# shellcheck disable=SC2016  # The field is apt's.
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' 'Release: bookworm' | sed -n 1p)
echo "deb [signed-by=$keyring] ${mirror:?apt has no source for Debian 12} trixie main" >sources.list
apt=(
  apt-get -qq -o "Dir::Etc::SourceList=$work/sources.list" -o Dir::Etc::SourceParts=-
  -o "Dir::State::Lists=$work/lists" -o Dir::State::Status=/dev/null -o "Dir::Cache=$work"
  -o Acquire::Languages=none -o Acquire::Retries=3 -o "APT::Sandbox::User=$(id -un)"
)
"${apt[@]}" update --error-on=any
"${apt[@]}" download libipsec-mb-dev lib25519-dev
for package in *.deb; do dpkg --extract "$package" unpacked; done
mv unpacked "$target"
